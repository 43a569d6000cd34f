# An interrupted `cluster init`, `restore` or first `up` is refused when it is typed again

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools, with Ctrl-C and with a full disk. The command then said that its own `ca.key` or `n1` was in the way. A restore
writes a copy of the store for each node, so it is long exposed. Of two first `up`s at once, one was refused in the same words.

Cause: the plan was written last, and nothing told an unfinished folder from one that had lost its plan. No lock was held.

Fix: the folder is locked, and the plan is first written into `.unfinished`, and moved out of that last. The next command deletes just what that plan names, unless a node has run there.

Test: `tests/cli/test_creating_a_cluster.py`.

Cost: Not timed. It is off the main job's path.

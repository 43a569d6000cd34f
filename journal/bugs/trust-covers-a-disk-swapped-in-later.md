# `cluster trust` covers disks that come later, and can exit with 0 having done nothing

Kind: loss. Status: fixed.

Both were left by [an earlier fix](trust-of-a-running-node-needs-no-majority.md), whose tests named them. For ten minutes the word held for whichever nodes were in sight. And a node that still took itself to serve accepted it and dropped it.

Cause: The word was one flag, and the command did not look at the answer.

Fix: The word lists each node in sight with an identity of its disk, which changes with the process, with a lost proof, or when anyone else touches the log. It counts only while all of those are in sight. Further nodes may join in, since more logs cannot make the newest older.
The command prints the nodes, asks again until a lost majority is noticed, and waits for the outcome. It exits with 2 beside a working majority, and with 1 if the word lapses.
A folder that is swapped under a running node between its last look and its step, which no call separates, is still not seen.

Cost: `trust` returns only once the nodes have a quorum, and must be repeated if one restarts before that.

Test: The two tests of `trust` in `tests/service/node/test_operators_word.py`, and `test_trust_holds_only_while_every_disk_that_it_was_given_for_is_in_sight` in `test_decide.py`.

# `cluster trust` of a node that is alone is accepted, and later lets an old disk in

Kind: loss. Status: fixed.

Found by the tester of the operator's tools, on three real nodes. Only n1 answered, on a proven disk, and `cluster trust n1` exited with 0. The manual says that it is refused without a majority.
The operator's word holds for ten minutes. When n2 came back from a snapshot that nobody had vouched for, the two went on with 94 of 95 saved results. n3 kept the last one, and stayed out.

The tester of that fix then found its other half. With n2 in sight, on a disk that it knew to be old, `trust n2` was refused but `trust n3` was not. Once n2 had rebooted and forgotten that, the two served without a saved write.

Cause: The refusals were looked at only for a stopped member. One on a proven disk runs, even with no leader.

Fix: The need for a majority holds for a running member too, and so does the refusal if a stopped node has seen commits that no log in sight has. My first fix moved only the former. The same run now refuses the command, waits for n3, and ends with all 95.
The word still covers whichever nodes are in sight when they compare logs, so a node that is swapped for another within those seconds would pass.

Cost: The other nodes must be started before `trust`.

Test: `test_trust_is_refused_where_it_is_known_to_be_wrong` in `tests/service/node/test_decide.py`.

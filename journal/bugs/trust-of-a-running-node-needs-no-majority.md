# `cluster trust` of a node that is alone is accepted, and later lets an old disk in

Kind: loss. Status: fixed.

Found in tests of the operator's tools, on three real nodes. Only n1 answered, on a proven disk, and `cluster trust n1` exited with 0. The manual says that it is refused without a majority.
The operator's word holds for ten minutes. When n2 came back from a snapshot that nobody had vouched for, the two went on with 94 of 95 saved results. n3 kept the last one, and stayed out.

Tests of that fix then found its other half. With n2 in sight, on a disk that it knew to be old, `trust n2` was refused but `trust n3` was not. Once n2 had rebooted and forgotten that, the two served without a saved write.

Cause: The refusals were looked at only for a stopped member. One on a proven disk runs, even with no leader.

Fix: The need for a majority holds for a running member too, and so does the refusal if a stopped node has seen commits that no log in sight has. My first fix moved only the former.
The second refused a right `trust` beside an emptied node, as the same check showed: a founder that has never stopped does not report its store as whole, so its log was left out. Running members' logs now count.
The first run now refuses the command, waits for n3, and ends with all 95.
The word still covers whichever nodes are in sight when they compare logs, so a node that is swapped for another within those seconds would pass.
For about 3 s after a node has lost its majority it still takes itself to serve, and `trust` exits with 0 and does nothing. Both were [closed later](trust-covers-a-disk-swapped-in-later.md).

Cost: The other nodes must be started before `trust`.

Test: `test_trust_is_refused_where_it_is_known_to_be_wrong` and `test_a_founder_that_never_stopped_is_trusted_beside_an_emptied_node` in `tests/service/node/test_decide.py`.

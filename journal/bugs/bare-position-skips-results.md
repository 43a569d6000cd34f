# A bare position could still skip results after a restore or a wrong `trust`

Kind: wrong answer. Status: fixed.

Found by a review of the known bugs. Three entries were filed as fixed by cursors, and their expected failures deleted, while the API still took bare positions:
[two restores](two-restores-share-positions.md), where `after` skipped 525 of 866 results, [a deposed leader's disk](from-disk-reuses-positions.md) and
[a wrong `trust`](deposed-leader-reuses-a-position-after-trust.md).

Cause: A server refused only positions that a jump had passed over. Those before a jump may be a deposed leader's, and those after a restore may be another restore's.

Fix: Those entries show that no numbering can tell the histories apart, so the position is refused with 409 wherever it could have two meanings.

| Cluster | Bare positions that are refused |
| --- | --- |
| Never restored, and no jump | None |
| A lone node that has rebooted | Those that the jump passed over, which only a disk that went back has given out |
| Several nodes, after a jump, as by `trust` | All from before the last jump |
| Restored | All but 0 |

Keeping the first cluster's positions after a restore from an ordinary backup was rejected: the plans of clusters that are already restored do not say which kind of backup it was.

Test: the three deleted cases are back, and require the refusal: `tests/service/node/test_restores.py` and both of `test_forks.py`. `test_resuming_after_a_restore.py` shows it through the API.
The history's checker again takes a whole front in answer to a cursor only from a campaign that is being archived.

Cost: Programs must send cursors to a restored cluster, which is [an open bug](kept-position-is-refused.md). A true `trust` also refuses earlier positions, since the nodes cannot tell it from a wrong one. So does a lone
node's reboot under 0.6.0 or earlier, [once that cluster has grown](grown-node-refuses-its-positions.md). Two histories that each began with `trust` [can still share positions](two-eras-share-positions.md) if a clock repeats itself.

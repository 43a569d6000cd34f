# Campaigns stall while no worker reaches both their breeder and every partition

Kind: hang. Status: fixed.

Tests of the core under faults found it by reading, and showed it on three real nodes with
`python -m validation.unfit_owners links`. One worker machine is cut off from the first node, and the other
from the second. All nodes serve, and each worker reaches a majority of them. After a minute, three campaigns
that take 10 s without the cuts had 114, 148 and 615 of 1,500 results, and said `running` with no message.
This breaks `resumes`.

The cause: `Reach` in `service/ownership/plan.py` left out only a server that no worker reaches. A
campaign that is bred on the first node gets only the second worker, which cannot save the third of its keys
whose partition is on the second node. The worker holds each such task for 10 s (`_is_stranded`), and the
search then hands it out again first (`Explorer.lost`), so these tasks fill all the room for screens in
flight. A campaign whose breeder both workers reach does move, but some twenty times more slowly, for the
same reason.

The fix leaves out a server that has at most half as many workers as the best-reached one, so any two owners
share a worker, and a worker hands a task that it cannot save back for another. It costs the use of such servers while the cut lasts.
With it, `links` finishes all three campaigns. [Workers that share no server](workers-that-share-no-server-stall.md) needed more.

The test is in `tests/service/core/test_unfit_owners.py`.

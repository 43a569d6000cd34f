# In an upgrade, a lost node's partitions can get no owner

Kind: hang. Status: fixed.

A lead from tests of servers and workers. One node ran 0.4.0, one of two workers lost the second node, and the third died. In
`python -m validation.unfit_owners loss`, two of three small campaigns were unfinished after a minute.

Cause: Upgraded servers left the second out, for having half the workers. The old server did not, and planned partitions for it, which it never took.

Fix: While a server of 0.4.0 has a worker, all servers plan by its rule, and leave out only those with no worker.

Cost: Until the upgrade ends, workers that reach different servers can hold a campaign up, as under 0.4.0.

Test: `tests/service/core/test_unfit_owners.py`.

Since 0.6.0 [one release runs at a time](../one-release-at-a-time.md), so what served only two releases at once is gone, with its tests and scripts.

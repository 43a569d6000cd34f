# Servers of two releases keep taking a partition from each other

Kind: hang. Status: fixed.

Found in tests of the store's fixes, and shown on three real nodes with `python -m validation.unfit_owners upgrade`. One node is still of 0.4.0, and one of two workers
is cut off from it. The servers then made seven takeovers a second, and a campaign saved about 10 results a second where it had saved 500. No release had this.

Cause: a new server [leaves out one with at most half as many workers](two-cut-workers-stall-every-campaign.md) as another, and takes its partitions.
A server of 0.4.0 leaves itself out only if it has none, so it took its share back each time.

Fix: a server that has workers and gives no sample of them is of 0.4.0, and is never left out.

Cost: until that node is upgraded, a worker that cannot reach it holds that partition's tasks for 10 s each, as in 0.4.0.

Test: `test_the_most_servers_that_share_a_worker_are_owners` in `tests/service/core/test_unfit_owners.py`.

Since 0.6.0 [one release runs at a time](../one-release-at-a-time.md), so what served only two releases at once is gone, with its tests and scripts.

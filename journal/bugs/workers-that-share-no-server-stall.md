# Campaigns stall while the workers have no server in common

Kind: hang. Status: fixed.

Found in tests of the comparison of stores, and shown on three real nodes with `python -m validation.unfit_owners split`.
One worker reaches only the first node, and the other only the second and third. The nodes reach each other. After a minute,
three campaigns had 35, 104 and 122 of 1,500 results. Each status named the server that a worker could not reach. This breaks `resumes`.

`Reach` in `service/ownership/plan.py` knew only how many workers each server has. Here each has one, so all owned
partitions, and no worker could save every task that it was given. The fix for
[two cut workers](two-cut-workers-stall-every-campaign.md) assumed that the best-reached server has every worker.

The fix: a heartbeat also has the eight lowest hashes of its workers' names. Up to the least of the full samples' last hashes, every server knows
exactly which servers each such worker reaches. Only the largest such set of servers owns anything, so at least one worker can save every task.
A server of 0.4.0 gives no sample, and counts as reached.

It costs 40 bytes a heartbeat, and the use of the other servers and their workers while the cut lasts.

The tests are in `tests/service/core/test_unfit_owners.py`.

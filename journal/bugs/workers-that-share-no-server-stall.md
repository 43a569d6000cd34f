# Campaigns stall while the workers have no server in common

Kind: hang. Status: open.

Found by the tester of the comparison of stores, and shown on three real nodes with `python -m validation.unfit_owners split`.
One worker reaches only the first node, and the other only the second and third. The nodes reach each other. After a minute,
three campaigns had 35, 104 and 122 of 1,500 results. Each status named the server that a worker could not reach. This breaks `resumes`.

`Reach` in `service/ownership/plan.py` knows only how many workers each server has. Here each has one, so all own
partitions, and no worker can save every task that it is given. The fix for
[two cut workers](two-cut-workers-stall-every-campaign.md) assumed that the best-reached server has every worker.

No fix was tried. Heartbeats would have to say which workers a server has, or how many its workers know of, so that
ownership could gather on servers that share one.

The test is in `tests/service/core/test_unfit_owners.py`.

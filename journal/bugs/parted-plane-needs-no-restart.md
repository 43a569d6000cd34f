# An outage let a job with no failover carry on after a plane lost its spines

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. With all eight spines of one of HPN's planes down, a job had `must_restart: false` and was 0.02% slower. That step moves traffic to each GPU's other port, which is failover.

Cause: only a GPU with fewer links counted as needing failover. A port that is up but parted from its peers was missed.

Fix: a job also needs failover if it sends between two like ports that switches joined and no longer do. `simulate/connections.py` reads its messages, so a job that keeps to its leaves runs on. The stress test's trunks go by the same rule.

Tests: `test_without_failover_a_job_restarts_if_it_sends_across_a_parted_plane` and the next, in `tests/simulate/test_one_failure.py`.

Cost: the job is placed again, only in an outage that splits an island. The year's stops [still miss such a trunk](a-planes-only-trunk-stops-no-job.md).

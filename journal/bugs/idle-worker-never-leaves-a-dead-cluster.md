# A worker with `--idle-exit-s` never left once its cluster had gone

Kind: hang. Status: fixed.

Found in tests of operators' tools, which killed a lone node during a campaign. With `--idle-exit-s 3` the worker was still there after 60 s.

Cause: Jobs that waited for a claim or an acknowledgement counted as work, and with no server nothing ends them. Fix: With no server, only a job that is being scored counts.

Test: `test_a_worker_whose_cluster_has_gone_leaves_once_it_is_idle` in `tests/service/core/test_leaving.py`. Cost: after an outage longer than the idle time, its unsaved scores are computed again.

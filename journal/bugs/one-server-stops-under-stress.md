# Lost links stop a job in a cluster of one server

Kind: wrong answer. Status: fixed.

Found in tests of the commands and pages, on one rack of 72 GPUs. `check` said that nothing crosses the fabric, and the pick lost no time to failures.
"Under stress" still said that the job stops with 1% of links down. With `port_failover: false` the recommendation counted stops too.

Cause: only the scores knew that one server needs no port. Fix: `simulate/survival.py` knows it as well. No score changes, and it costs nothing.

The test is in `tests/report/test_findings.py`.

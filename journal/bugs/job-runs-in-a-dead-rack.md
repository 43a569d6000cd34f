# An outage let a job of one server run on GPUs that were down

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. With its rack down, a job of 72 GPUs was "0.0% slower". With every link down, the fine stage ended in an `IndexError`. Copies that each keep to their own rack "could not run" without spines.

Cause: a dead GPU became only dead links, which a job of one server does not need. And all of a job's copies were judged as one job that talks among all its GPUs.

Fix: an outage has its dead GPUs, and each loses its server. Each copy is judged by itself. A job that keeps to single servers needs no link, no simulation and no restart.
A tenant whose neighbour cannot run is now simulated without that neighbour at every stage. It had kept the screen's slowdown.

Tests: `test_a_job_in_one_server_needs_its_gpus_but_no_link` and the next two, in `tests/simulate/test_one_failure.py`.

Cost: one small count for each copy, only in an outage that cuts some GPU off.

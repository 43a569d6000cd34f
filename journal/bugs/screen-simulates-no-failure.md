# The screen simulates no failure if any switch loses servers

Kind: broken promise. Status: fixed.

Found by the project's own docs. Every wiring with one port a GPU had no `failure_slowdown` until it was re-checked.

Cause: its resilience does not depend on those failures, so they were skipped.

Fix: the screen fails every switch that loses no server.

Test: `tests/simulate/test_failover.py` and `tests/simulate/test_evaluator.py`.

Cost: on frozen fronts of 16,384 GPUs in which most wirings lose servers, a screen took 5 to 16 ms and takes 19 to 31.

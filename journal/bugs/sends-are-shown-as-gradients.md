# A step's breakdown shows pipeline sends as data-parallel time

Kind: wrong answer. Status: fixed.

Suspected by the author of the step's floor, and shown in tests of the mended model: a job with one replica had 18% of its step under gradients and weights.

Cause: the breakdown switches the collectives on in turn. The floor for the whole step came on only with the last, which is the all-reduce.

Fix: the floor grows with the collectives that are on, as far as they take that long in turn.

Test: `test_sends_that_fill_a_nic_are_shown_as_the_pipeline_s` in `tests/attack/test_heavy_jobs.py`.

Cost: none. No score changes.

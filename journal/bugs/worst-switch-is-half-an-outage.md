# Screen and fine scores gave half of the slowdown that a dead spine causes

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. On a leaf-spine of 128 GPUs the worst switch cost 11.0% by the screen and by `fine`, with an error of 1%. The same screen gave 20.5% for `--down` of a spine, and `final` gave 21.3%.

Cause: a failed step was the longest path of a table, plus what the fluid step and unlucky hashes add to the *healthy* one. A failure changes both. `fine` never ran a failure of a wiring that has a single point of failure, and left the screen's error out of its own.

Fix: the worst switch is screened again as an outage, and the longer step stands. `fine` runs that failure wherever the screen's figure may be over 1.2% off, and otherwise adds that doubt to its error. The three stages now give 20.5, 21.4 and 21.3%.

Tests: the first in `tests/simulate/test_worst_switch.py`, and `test_a_dead_spine_slows_a_pipeline_as_its_outage_does`.

Cost: see [the figures](../one-failure.md#the-cost).

# With a single point of failure, resilience is not the worst phase's

Kind: wrong answer. Status: fixed.

Found in tests of answers. Phases of -0.500 and -0.062 gave -0.062, beside the words "resilience is the worst phase's".

Cause: GPUs that an early phase lost counted as a share of the final cluster, so that more screens could stop at a bound.

Fix: It is the least of the phases' own.

Test: `test_a_switch_that_cuts_gpus_off_counts_by_its_worst_phase` in `tests/simulate/test_phases.py`.

Cost: Of 300 searched wirings for phases of 512 and 1,024 GPUs, held against each other, 233 stop at a bound where 237 did. Both take 1.6 s.

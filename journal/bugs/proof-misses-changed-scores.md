# Scores changed four times, and the proof's digest did not

Kind: broken promise. Status: fixed.

Found during work on the simulators. The digest is meant to change with any score, and runs of `benchmarks/search` with equal digests are pooled.

Cause: no known wiring had stages that straddle servers or lie side by side, or GPUs that borrow ports. The digest also left out the saved error.

Fix: a third known wiring has all of those, and the error is in the digest. Three of the four changes each give that wiring other scores.
The fourth concerns large fabrics and coarse replays. A fourth wiring reaches those with idle switches and a workload of little weight, and also the floor under a pipeline's step.
The digest has the switches that the fine stage fails too, since that choice seldom moves a small wiring's score.

Test: `tests/simulate/test_proof.py`.

Cost: about 0.07 s for each proof, which took 0.4 s on the same busy machine. The fourth wiring adds about a quarter.

# `export` orders a wiring on which the job has no route

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. It wrote a bill for a rail-only wiring that `evaluate` refused.

Cause: It only assembled the design. Fix: It makes the evaluator's check, unless that campaign has scored the wiring.

The test is in `tests/cli/test_names.py`. Cost: A wiring with unjoined GPUs loads the evaluator's kernels.

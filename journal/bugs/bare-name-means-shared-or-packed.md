# Under a limit, a bare textbook name stands for a variant

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. With `max_cost`, `rail-optimized` was the `:packed` build.

Cause: Variants were only sorted last. Fix: A bare name leaves them out. If only a variant fits, the refusal names it.

The test is in `tests/cli/test_names.py`. Cost: Such a name can be refused where it was accepted.

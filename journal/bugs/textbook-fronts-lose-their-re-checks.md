# A textbook family's cheaper builds are not re-checked

Kind: weakened promise. Status: fixed.

Found by a review of the promises and tests that 0.6.0 changed. Only a family's fastest build was sure of a fine score, and the checkers asked none of a family that had only bounds.

Cause: A build that the search's front beats is saved as a bound, and a family's front was taken from screens alone. Where re-checks took over 1 s, that front was skipped.

Fix: A family's front is taken from screens and bounds. Its bounds are screened, and all its members re-checked, whatever they cost. Both checkers of real clusters require that.

Cost: Not measured by itself. It is part of [the re-checks' total](../re-checking-to-the-end.md#what-it-costs), and will be more where a re-check takes seconds.

Test: `tests/search/test_recheck.py` and `tests/faults/test_checker.py`.

# Phases' errors were added as independent ones

Kind: wrong answer. Status: fixed.

Found in tests of picks. Six phases that each made the same run, with an error of 0.00207 s, gave 0.00085 s.

Cause: The error was the root of the sum of the phases' squares, though they take the same short cuts and the same draws.

Fix: The errors add up. A phase saves only its whole error, so the part from seeds, which does cancel, is overstated.

Test: `test_phases_errors_do_not_cancel` in `tests/simulate/test_phases.py`.

Cost: With n phases an error is up to the root of n larger, so more wirings tie.

# A stored list with a speed such as `+400` does not open

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. The new parser of speeds caused it, and it was never released.

The cause: stored lists were read by the new, narrower rule.

The fix: they are read by 0.4.0's rule first.

The test is `tests/importing/test_stored_speeds.py`.

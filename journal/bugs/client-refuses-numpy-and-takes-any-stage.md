# The Python client crashes on numpy's numbers, and reads a misspelt stage as empty

Kind: wrong answer. Status: fixed.

Found in tests of the commands and pages. `Saved(folder).frame("Fine")`, `results` and `marked` were empty, where a service refuses that stage.
A number from a data frame raised `TypeError` in `submit` and `extend`. `Decimal("12.500")` was refused as having two readings.
A missing folder raised `FileNotFoundError`.

Cause: `Saved` only compared the stage, and values went to the JSON encoder as they were.

Fix: numpy's numbers and decimals are sent as numbers. Any other odd value, an unknown stage and a missing folder raise `InputError`. It costs nothing.

The test is `tests/cli/test_python_values.py`.

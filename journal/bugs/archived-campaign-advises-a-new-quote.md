# An archived campaign advised a command that is refused

Kind: broken promise. Status: fixed.

Found in tests of clients. Its status said "To search longer, submit a new campaign --from it", and that got 409.

Cause: Only an archived campaign of an older simulator can be given to `--from`, and its own warning says so. The test checked the sentence, and not that it could be followed.

Fix: It says to submit the file again, with more evaluations.

Test: `tests/cli/test_advice.py`. Cost: None.

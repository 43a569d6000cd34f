# The warning on old scores gives advice that an archive's file cannot follow

Kind: broken promise. Status: fixed.

Found in tests of the clients. The warning said to start a new campaign `--from` this one, and `run --from x.zip` is refused.

Cause: One sentence serves an ID, a run's folder and an archive, and `--from` takes only the first two.

Fix: It names those two, and says to start afresh with only an archive.

Test: `tests/cli/test_names.py`.

Cost: None.

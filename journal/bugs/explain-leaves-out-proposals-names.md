# `explain` and `compare` show proposals without their names

Kind: broken promise. Status: fixed.

Found in tests of clients. Two vendors' wirings could be told apart only by their keys.

Cause: The commands did not read the names. Fix: The table of scores has them, also for `FOLDER/KEY`.

The test is in `tests/cli/test_names.py`. Cost: One more request.

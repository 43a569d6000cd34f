# `export` replaced the mapping file that it had just read

Kind: broken promise. Status: fixed.

Found in tests of clients. A hand-written mapping became a bill of materials.

Cause: Only the files on the command line counted as inputs.

Fix: The mapping beside an input counts too.

Test: `tests/cli/test_run_folders.py`.

Cost: None.

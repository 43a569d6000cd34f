# `run --from` ends in a traceback if either folder's disk is full

Kind: crash. Status: fixed.

Found in tests of the operator's tools, on a full tmpfs. The new folder was on another disk, with room. Nothing was lost.

Cause: the earlier store was copied through a connection of its own, whose errors nobody explained. Unlike the store's, that one also needs a new file beside the database.

Fix: the store copies itself. So a run on a full disk can be quoted into another, and a copy that fails names both places.

Test: `tests/cli/test_run_folders.py`.

Cost: the earlier store's checksums are read once more.

# A backup that is told to end prints a traceback

Kind: crash. Status: fixed.

Found in tests of operations. It did so after 4 of 40 SIGTERMs, and after none of 40 since the fix.

Cause: The handler raised `SystemExit` in whatever was running. asyncio reports a task that ends so, and Python drops an exception
that comes up in a finalizer, so the backup could even go on.

Fix: The handler deletes the unfinished file and ends the process. The backup's other files have no names.

The test is in `tests/cli/test_ended_backups.py`. No cost.

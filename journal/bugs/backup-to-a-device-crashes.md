# A backup to a device crashes, and one to a pipe is not read back

Kind: crash. Status: fixed.

Found in tests of the operator's tools. `cluster backup --out /dev/null`, which checks the store and keeps nothing, ended with a traceback. A backup to a pipe exited with 0 without having been read back.

Cause: The zip was written straight to the destination. That device always says that it is at offset 0.

Fix: For anything but a plain file, the backup is written to a nameless file, checked and then copied.

Test: `tests/service/node/test_backups.py`.

Cost: Such a backup needs its own size in the operator's folder too.

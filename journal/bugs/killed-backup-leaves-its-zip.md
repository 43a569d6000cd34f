# A killed backup leaves a hidden part of its zip for good

Kind: broken promise. Status: fixed.

Found in tests of the new backups. `cluster backup --out monday.zip` was killed outright while it compressed. Its hidden `.partial` file, which
holds part of the store, was still there after the next day's backup to `tuesday.zip`.

Cause: Only a later backup of the same name cleared it, and backups are often named by their date.

Fix: A backup clears every unlocked `.partial` file in its folder that begins like a backup and is over ten minutes old. A file with no name would leave
nothing even until then, but network shares cannot give such a file a name afterwards.

Test: `tests/service/node/test_backups.py`.

Cost: None.

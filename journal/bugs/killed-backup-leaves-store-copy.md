# A backup that was stopped left a copy of the store in the operator's folder

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. Three SIGTERMs left three copies.

Cause: A temporary folder, which no signal cleans up.

Fix: Scratch files have no name, in `restore` too. SIGTERM and SIGHUP remove the `.partial` file, and a later backup removes one
that was abandoned.

Test: `tests/service/node/test_backups.py`.

Cost: Up to twice the store's size of scratch space.

# Cable lists that were refused stayed in the store

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. 45 lists that could not be built left it 88% full for every team.

Cause: A long list was stored first, for a worker to fetch and judge.

Fix: The server builds a new long list before storing it, and checks the room. Deleting it after a refusal was rejected, since
another request may be using it.

Test: `tests/cli/test_room.py`.

Cost: A long list is built twice. One whose caller leaves, or that finds no worker, still stays.

# In a full store, asking again for a saved cable list's score got 507

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. Three times of three, while the lookup by key worked.

Cause: Noting the time of the request is a write.

Fix: A full store skips that note. Only a new name, which would be lost, is refused.

Test: `tests/cli/test_room.py`.

Cost: The proposal's time is not renewed meanwhile.

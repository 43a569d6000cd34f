# A store at its quota whose campaign was not yet repacked could be freed only by deleting it

Kind: hang. Status: fixed.

Found in tests of the operator's tools. `cancel` was refused as the store was full, and `archive` as the campaign ran.

Cause: Uploads passed the 85% line, and repacking could outgrow the rest.

Fix: Uploads and names stop at that line, and etcd's own limit lies beyond the quota. Clearing the alarm or deleting a reserve
were ruled out before, in [a-full-store.md](../a-full-store.md).

Test: `tests/cli/test_room.py`.

Cost: The file can pass the quota by a quarter and 4 MiB, and 1 GiB at most. With full disks `cancel` is still refused.

# A campaign that waited to be repacked could not be archived once all writes stopped

Kind: broken promise. Status: fixed.

Found in tests of [the fix for refused cancels](cancel-is-refused-in-a-small-full-store.md), which caused it. In a full store of 16 MiB, 90 campaigns were cancelled, and 12 s later the disk filled. `archive` got 507 for 39 of them.
Release 0.6.0 refused 12 of the cancels, and archived the other 78. Nothing was lost.

Cause: Archiving with no write needs the summary and the stand-in that repacking stores.

Tried first: [Turns by size](repacking-takes-turns-by-the-quota-alone.md) end the wait where the reserve holds them all. Here it does not, and 41 were refused.

Fix: A campaign that must wait for its turn stores its summary and stand-in at once. Only the batches and the index wait. Archiving it with no write also deletes its assignment.

Test: `test_with_a_scant_reserve_cancelled_campaigns_can_be_archived_once_writes_stop` in `tests/service/core/test_full_store.py`.

Cost: Summaries take no turns, so they must fit in the reserve together. Repacking does not write an unchanged one again.
With the 90 cancels on three real nodes, none was refused, and the store went from 17.9 to 19.6 MiB of the 24 that it may use. The full disk was tried only in the simulation.

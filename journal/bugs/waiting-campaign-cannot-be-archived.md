# A campaign that waits to be repacked cannot be archived once all writes stop

Kind: broken promise. Status: open.

Found by the tester of [the fix for refused cancels](cancel-is-refused-in-a-small-full-store.md), which caused it. In a full store of 16 MiB, 90 campaigns were cancelled, and 12 s later the disk filled. `archive` got 507 for 39 of them.
Release 0.6.0 refused 12 of the cancels, and archived the other 78. Nothing is lost: the error says to archive or delete another, or to free disk space.

Cause: Archiving with no write needs the summary and the stand-in that repacking stores.

Tried: [Turns by size](repacking-takes-turns-by-the-quota-alone.md) end the wait where the reserve holds them all. Here it does not, and 41 were refused.
The turns stay, since without them plain use stops all writes, while this also takes a full disk. Left to try: store each summary and stand-in at once, and put off only the batches and the index.

Test: `test_with_a_scant_reserve_cancelled_campaigns_can_be_archived_once_writes_stop` in `tests/service/core/test_full_store.py` is expected to fail.

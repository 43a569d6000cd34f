# Cancelled campaigns waited beside an ample reserve, and then were all repacked at once

Kind: broken promise. Status: fixed.

Found in tests of [the fix for refused cancels](cancel-is-refused-in-a-small-full-store.md). With a quota of 16 MiB and 90 cancelled campaigns, one run of six went from 17.7 to 23.8 MiB in ten seconds, and etcd stopped all writes.

Cause: Each server repacked one campaign in 20 s beyond the quota, and any number within it. So the first compaction that brought the store under its quota released all that waited. And with a reserve of 260 MiB, tiny campaigns still waited for minutes.

Fix: In any 20 s, a server begins as many as fit in its share of the room, by an estimate of their bytes, and at least one. That room ends a fifth beyond the quota, or 512 MiB if that is less.

Tests: `test_campaigns_that_waited_are_not_all_repacked_once_the_store_is_within_its_quota` and `test_with_an_ample_reserve_cancelled_campaigns_can_be_archived_once_writes_stop` in `tests/service/core/test_full_store.py`.

Cost: campaigns can now also take turns within the quota, if together they would overrun it. None of the 90 cancels is refused.

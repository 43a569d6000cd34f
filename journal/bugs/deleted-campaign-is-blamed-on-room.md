# Extending a deleted campaign in a nearly full store gets 507

Kind: broken promise. Status: fixed.

Found in tests of the API's fixes, in unreleased code, 6 times of 6. With the store over 80% full, a server that had seen the campaign told the caller to make room, where the manual says 404. Nothing was changed.

Cause: The [cut in reads](clients-stall-after-a-loss-of-power.md) dropped the read of the status, which had also shown that the campaign was there. The header comes from memory.

Fix: Before it refuses for lack of room, `extend` reads the status.

Cost: One read, only in a nearly full store.

Test: `test_extending_a_campaign_that_another_server_deleted_is_not_blamed_on_room` in `tests/service/core/test_full_store.py`.

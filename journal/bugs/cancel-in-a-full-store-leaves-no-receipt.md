# A cancel that was answered in a full store could act when it came again

Kind: broken promise. Status: fixed.

Found in tests of the core. While the store was over 85% full, a `cancel` of a finished campaign got 200. Room was made and the campaign was extended.
The same request, with the same `Idempotency-Key`, then cancelled it.

Cause: A request that changes nothing writes a [receipt](../requests-once.md), so that its repeat does nothing either. In a full store that receipt was left out, and the request was answered all the same.

Fix: The receipt is always written, in the room that is kept for cancelling. If the store takes no writes at all, the request gets 507. An extension is refused for want of room before it gets that far.

Cost: While all writes are stopped, a `cancel` with a new key is refused even if its campaign has ended. Each receipt takes about 100 bytes of the kept room.

Test: `test_a_cancel_that_found_nothing_to_do_in_a_crowded_store_stays_done` and `test_a_cancel_whose_receipt_cannot_be_written_is_refused` in `tests/service/core/test_full_store.py`.

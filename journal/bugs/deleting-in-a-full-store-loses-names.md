# Deleting a campaign from a full store takes a cancelled quote's names with it

Kind: loss. Status: fixed.

Found in tests of the workers' fixes, from a cost that [an earlier fix](queued-quote-shows-no-names.md) admitted. On one node with a quota of 8 MiB, a queued quote was cancelled.
It listed the earlier campaign's names. Once the store was 85% full, that campaign was deleted, and the quote listed none. With room to spare it kept them.

Cause: A deletion copied the names only while results could be saved. It also passed over a quote that had been archived in a full store, since that has no control record.

Fix: The copy uses the room that is kept for making room. If the store takes no write at all, the deletion is refused, and says how to make room. A quote's stand-in counts as its control record.

Test: `tests/service/core/test_own_in_a_new_quote.py`.

Cost: In a store that takes no writes, such a campaign can be archived, but deleted only after its quote.

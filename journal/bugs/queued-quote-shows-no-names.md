# A queued new quote lists none of the earlier campaign's names

Kind: broken promise. Status: fixed.

Found by the checker of histories. Release 0.4.0 listed them as soon as the quote was accepted. The check `carried_names` was at first loosened for this, and is strict again.

Cause: [Copying the names](new-quote-waits-for-every-name.md) had moved from the request to the first phase.

Fix: Until a mark says that they are copied, reading a campaign's names also reads those that it inherits, at one revision. Deleting a campaign first copies its names
to heirs that have stopped. The submission still writes none.

Test: `tests/service/core/test_own_in_a_new_quote.py`.

Cost: One more commit for a new quote without names. The copy at a deletion was at first [left out in a full store](deleting-in-a-full-store-loses-names.md).

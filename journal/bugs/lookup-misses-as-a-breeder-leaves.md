# A lookup missed a saved result as a breeder left

Kind: a wrong answer, in unreleased code. Status: fixed.

**Found by** `test_promises_are_kept[three networks]` in a full run of CI, which broke `stored_score` once. A server answered 404 for a screen that had been saved 13 s before. That server had been the campaign's breeder, had been cut off, and learned that it was deposed as the link healed, during the lookup.

**Cause.** Since `6cce8a72`, a breeder's view drops its index when it is withdrawn, so that readers who keep the view may skip ahead. A lookup that was refreshing that view then found it without an index, and took that for the result's absence. The marking of named wirings had the same two steps, and would have failed an assertion. The server's log has no line for the request, so the order of events is inferred from the record and the code.

**Fix.** `Views.fresh_index` is now the one way to get an index that is up to date. If the view has lost its index by the end of the refresh, it goes on with the readers' own.

**Test.** `tests/service/core/test_lookups_at_a_handover.py` withdraws the view at that moment, and gets no result without the fix.

**Cost.** Such a lookup reads the log once more.

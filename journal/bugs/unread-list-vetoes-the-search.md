# An unchecked list still kept a wiring from the pick if the breeder read it late

Kind: wrong answer. Status: fixed.

Found in tests of the fix for [unchecked lists](unchecked-list-vetoes-the-search.md), from reading, and shown on the breeder alone.

Cause: A worker's report that a genome's wiring was already saved counted only if the breeder had read the list's result by then. It reads the log a little behind,
and after a takeover or an extension it gives out work while it catches up.

Fix: The breeder keeps the keys of such reports, and holds them against the lists whenever it reads those.

Test: `test_the_search_may_reach_the_wiring_before_it_has_read_the_list` in `tests/service/core/test_searched_proposals.py`.

Cost: A breeder holds one more key for each wiring that it built twice, or before it had caught up.

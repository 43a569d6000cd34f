# The report for a vendor left out a searched wiring that a user's list has too

Kind: broken promise. Status: fixed.

Found in tests of the fix for [unchecked lists](unchecked-list-vetoes-the-search.md). A list was re-checked, and the search later built the same wiring.
It became the pick, and `report --no-prices` lacked it.

Cause: A result keeps its first design, and that report shows no user's list, which may be another vendor's. The search's genome need not be saved anywhere.

Fix: The report shows the search's genome in the list's place, since the list would give away its names. It comes from the search's own bound or screen, or else from
the proposal's note, where the breeder now puts it. A noted genome is built again first, as it may come from an earlier quote.

Test: `tests/cli/test_searched_lists.py`, on the service, once archived, and from the archive's file.

Cost: A new field of proposals. The command makes two look-ups for each wiring of a user's, and no longer downloads every screen.

# The report for a vendor leaves out a searched wiring that a user's list has too

Kind: broken promise. Status: open.

Found by the tester of the fix for [unchecked lists](unchecked-list-vetoes-the-search.md). A list was re-checked, and the search later built the same wiring.
It became the pick, and `report --no-prices` lacked it.

Cause: A result keeps its first design, and that report shows no user's list, which may be another vendor's. The search's genome need not be saved anywhere.

A fix must store that genome beside the proposal, and show it in the list's place. Showing the list itself would give away its names. No fix has been tried.

Test: an expected failure in `tests/cli/test_searched_lists.py`.

# The search changed the order of a user's proposals

Kind: wrong answer. Status: fixed.

Found in tests of the fix for [unchecked lists](unchecked-list-vetoes-the-search.md). A list had four names. Once the search had built its wiring too, the second
name was listed as the newest.

Cause: The breeder's mark gave the note a new `as_of`, which orders the names. Each later owner could do so again.

Fix: The mark keeps `as_of`, and is written once. A note never loses it, so a late commit still finds its guard broken.

Test: `test_the_search_leaves_the_order_of_proposals_alone` in `tests/service/core/test_searched_proposals.py`.

Cost: None.

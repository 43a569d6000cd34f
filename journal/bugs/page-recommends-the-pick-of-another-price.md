# While it waits, a page recommends the pick for another GPU price

Kind: wrong answer. Status: fixed.

Found in tests of pages: for 0.8 s after each edit, and for as long as the node was down.

Cause: Until the service answered, the page picked among its own marks, which are ranked at the campaign's price.

Fix: With a typed price it shows no pick and no shortlist until that price's answer has come.

Test: `test_no_pick_is_shown_until_that_of_the_typed_price_has_come` in `tests/service/web/test_redraws.py`. No cost.

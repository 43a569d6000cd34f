# A campaign that tried nothing said that its wirings broke the limit on ports

Kind: wrong answer. Status: fixed.

Found by a test of workers, whose first worker came after `max_minutes` had passed.

Cause: `Explorer.message` blamed `ports` whenever the search had stopped with no screen and no refusal.

Fix: If nothing was refused and no budget is left, it says that the budget, minutes or core-hours ran out. `stopped_because` says which.

Test: `test_a_search_that_tried_nothing_blames_no_limit_of_the_quote` in `tests/search/test_offers.py`. No cost.

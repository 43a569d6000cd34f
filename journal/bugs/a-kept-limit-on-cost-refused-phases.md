# A `max_cost` that the cheapest phases keep had the wiring refused

Kind: wrong answer. Status: fixed.

Found by `python -m validation.quotes`. Seed 91797 pays 464,390 with no limit. With a limit of 464,391 it was refused as costing 465,875.

Cause: the limit is on all that is paid, and bounds are on present cost. While the best deal is over the limit, the ceiling is what it pays. That prunes little, so the search takes another course within its limit of work.

Fix: phases are priced without that limit first, and with it only if that deal is over.

Test: `test_a_limit_on_cost_that_the_cheapest_phases_keep_changes_nothing` in `tests/fabric/test_tender.py`.

Cost: a wiring with phases that is over `max_cost` is priced twice.

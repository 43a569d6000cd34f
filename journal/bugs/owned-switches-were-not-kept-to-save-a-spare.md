# Owned switches were not kept for a phase whose spare they would save

Kind: wrong answer. Status: fixed.

Found by `python -m validation.quotes`. Small seeds 90301 and 91167 were 3.7% and 3.5% dearer than the brute force.

Cause: stock was held for a later phase only if the quote had a discount. But each order rounds its spares up, so a phase that takes only owned switches saves a whole one.

Fix: the best parts are also priced with the stock held until each phase. A whole search for each was tried first. It used up the work of seed 11551, which was then refused.

Test: `test_a_small_quote_whose_cheapest_order_mixes_its_parts[90301]` in `tests/fabric/test_tender.py`.

Cost: one more pricing for each later phase and owned model with spares.

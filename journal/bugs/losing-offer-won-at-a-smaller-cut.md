# An offer that was "too slow to win at any price" won with 15% off

Kind: wrong answer. Status: fixed.

Found in tests of orders. The loser's fast wiring was a little over `--max-cost`. The winner "would still win" at nearly twice that budget.

Cause: the price was solved for the one wiring that was the offer's best today, after the filters.

Fix: the least cut is taken over all the offer's re-checked wirings, finalists or not, and the budget applies after it. Three things of the same kind went with it:

- A cut is a share of the vendor's prices, and leaves power and moves as they are.
- With no GPU price, the guess follows the cheapest serious fabric, which a cut may change. The cut is then found by bisection, with the guess made again.
- The share in the sentence is rounded up, so that it wins.

Wirings over `limits.max_cost` were never scored, and the notes say that they are left out. Those that were only screened [came to be weighed later](cut-weighed-only-rechecked-wirings.md).

Test: `test_a_cut_may_bring_a_faster_wiring_within_the_budget` in `tests/report/test_offers.py`. `test_an_offer_wins_just_past_its_cut_and_not_before` holds it for random bids.

Cost: a bid has two more fields, `cut` and `wins_with`. `wins_below` is still what its `best` costs at that cut.

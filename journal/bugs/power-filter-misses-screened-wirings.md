# Under a power filter, the pick can miss a better wiring that was only screened

Kind: wrong answer. Status: fixed.

Found in tests of clients, on the tutorial's campaign with 2,000 evaluations. `shortlist --max-watts 51k --min-resilience 0` said that its pick has the least training cost.
A saved wiring of 49.6 kW passed both filters, and the pick's training cost was 4.3% above its own once `evaluate` had re-checked it. The screen ranked it first.
With no power filter, or with 48 or 54 kW, both stages picked the same.

Cause: Fine scores are ranked only among themselves, and re-checks cover the front of cost, step time and resilience. A power filter can exclude all that beats a wiring far behind that front.

It was worse than that. Of 40 power limits on each of nine campaigns, 36 had a regret over 0.5%, and the worst 36%.

Wrong guess: that it takes a front of four objectives. No front can serve every price and filter, and one question needs few re-checks.

The fix: each question [re-checks its own challengers](../challengers.md), whatever its filters. Where nothing can be scored, the pick is called provisional.

A power filter now also [tries cooler parts](power-filter-goes-by-the-price.md). The search still breeds nothing for it, which `limits.max_watts` makes it do.

Tests: `test_a_power_limit_finds_the_wiring_that_was_only_screened` in `tests/report/test_question.py`, and `tests/cli/test_questions.py`.

# Under a power filter, the pick can miss a better wiring that was only screened

Kind: wrong answer. Status: open.

Found by the tester of clients, on the tutorial's campaign with 2,000 evaluations. `shortlist --max-watts 51k --min-resilience 0` said that its pick has the least training cost.
A saved wiring of 49.6 kW passed both filters, and the pick's training cost was 4.3% above its own once `evaluate` had re-checked it. The screen ranked it first.
With no power filter, or with 48 or 54 kW, both stages picked the same.

Cause: Fine scores are ranked only among themselves, and re-checks cover the front of cost, step time and resilience. A power filter can exclude all that beats a wiring far behind that front.

No fix was tried. It takes re-checks that cover a front of four objectives, which would change the fine results and the running time of every campaign.

Test: `test_the_best_wiring_under_a_power_filter_is_rechecked` in `tests/search/test_recheck.py`, expected to fail.

Until then, put the limit in the campaign as `limits.max_watts`. Or run the same `shortlist` with `--stage screen`, and re-check its pick.

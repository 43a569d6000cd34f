# The verdict does not tell good runs from bad

Kind: wrong answer. Status: open.

Found by the benchmark's runs. None of 30 at 16,384 GPUs said `settled`, though many met the aims. And a still screen front could be `settled` whatever the fine front lacked.

Cause: the first quarter of a search had to match its end, and every neighbour of a large front was owed. Fine scores were not read.

Fix, in part: [the first half must meet the aims on both fronts](../verdict.md), and 5,000 neighbours are owed. One front that missed the aims has passed since, [by 0.3 of a point at its cheap end](settled-front-misses-its-cheap-end.md).

Open: the verdict cannot see a family that the search never came near. Two of three good fronts of `4k-experts` [stay `moving`](../whole-budgets.md). It has not been checked on a whole run of team 10.
Discounting late finds by their fine scores' errors [passes more bad fronts](../whole-budgets.md#a-verdict-that-discounts-noise). In that trial today's rule passed 7 of 41 prefixes whose estimated fronts miss the aims.
Of three real runs of 50,000 evaluations, one said `settled` with an overpay of 34% by fine scores, which final scores did not confirm.
The verdict now rests on [a calibrated range](../missing-share.md), and no neighbours are owed. Of 46 whole runs of the release, its rule passes none of the 14 that miss the aims, but only 22 of the 32 that meet them.
[A wider limit](../missing-share.md#a-wider-limit-and-why-it-was-not-taken) would settle up to 43 of 50 good fronts of the main job, but nothing shows that it is safe on other campaigns.
One search of team 01 stood still for 30,000 evaluations while it lacked 4%.
Left to try: two halves of a search that share no finds, each of which judges the other.

Test: `test_a_late_find_that_only_its_fine_score_shows_keeps_the_front_moving` in `tests/search/test_trust.py`.
`test_a_settled_search_has_tried_an_irregular_wiring_that_would_lead` in `test_coverage.py` is expected to fail.

Cost: one more regression when the re-checks end.

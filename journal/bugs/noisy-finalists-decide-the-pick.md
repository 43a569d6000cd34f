# Where final scores are noisy, a lucky finalist becomes the pick

Kind: wrong answer. Status: open.

Found by [`validation.regret`](../regret.md). On team 01 with 10,000 evaluations, the pick for `--gpu-price 15000 --max-cost 50128954` trains for 0.87% more than the best wiring,
with a standard error of 0.15%. The aim is 0.5%. It was the only such pick of 328.

Cause: a final score aimed at an error of 0.07%, but stopped at 64 draws and four replays, or at half of its short cuts' error. On these oversubscribed, hashed wirings of 16,384 GPUs, that left 0.3 to 0.5%.
The saved error says so truly. But the pick is the least of 16 such scores, and nothing is scored again when the leaders tie.
This one's final score was 0.74% below its score under fresh draws, and it won by 0.01%. Three other finalists are better by 0.66 to 0.84%, so a wider band would not have helped.

Fix: [draws go where the variance is](../noisy-finalists.md), which leaves 0.1% of luck on these wirings. That question's pick now has no regret.

Test: `test_final_scores_tell_apart_oversubscribed_wirings_that_differ_by_half_a_percent` in `tests/simulate/fine/test_errors.py`. As an expected failure it limited the whole saved error. It now limits
only the part from draws and seeds, which was 0.40%. The other part, 0.2% for [short cuts](short-cuts-miss-their-tolerance.md), is real and remains.

Open: less luck is left, but nothing is scored again when the leaders tie within their errors. `tests/report/test_lucky_finalist.py` shows that on invented scores, and is expected to fail.
No real pick has shown it since the fix, and [a whole run of a noisy campaign](../whole-budgets.md#regret) had at most 0.11% in 41 questions. Left to try: more draws for tied leaders, which needs a second final result for one key.

[The race](../race.md) chooses finalists by estimates, so a lucky fine score no longer keeps a better wiring from its final one. It does not score a finalist twice. On three campaigns of up to 2,048 GPUs, a final step's luck was 0.01 to 0.06%, over 173 finalists that were scored again, and the worst regret of 123 questions was 0.29%.
Pooling a finalist's fine score with its final one was not built: the fine one would weigh about 6%, and an archived campaign no longer has it.

[Three more campaigns](../race-ending.md#picks), two of them chosen for their noise, had at most 0.16% over 92 questions. It stays open, since a slow finalist can still have 0.3% of luck, and a filter can make it a leader.

Tried: [a second final score for tied leaders](../picks-by-brute-force.md#a-second-final-score-for-tied-leaders), on the noisiest campaign. Over 16 questions the worst regret was 0.11% with it and without, for 27 more final scores. It was not built.

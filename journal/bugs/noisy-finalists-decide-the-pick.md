# Where final scores are noisy, a lucky finalist becomes the pick

Kind: wrong answer. Status: open.

Found by [`validation.regret`](../regret.md). On team 01 with 10,000 evaluations, the pick for `--gpu-price 15000 --max-cost 50128954` trains for 0.87% more than the best wiring,
with a standard error of 0.15%. The aim is 0.5%. It was the only such pick of 328.

Cause: a final score aims at an error of 0.07%, but stops at 64 draws or when its counted work is spent. On these oversubscribed, hashed wirings of 16,384 GPUs, that leaves 0.3 to 0.5%.
The saved error says so truly. But the pick is the least of 16 such scores, and nothing is scored again when the leaders tie.
This one's final score was 0.74% below its score under fresh draws, and it won by 0.01%. Three other finalists are better by 0.66 to 0.84%, so a wider band would not have helped.

Not tried:

- A run-off, which gives further draws only to finalists that tie with the leader. It is the cheapest cure, but a key has one final result, so it needs a stage of its own.
- Four to eight times the work for every noisy final score. This one takes 6.5 s, and final scores are already the end of a campaign's critical path.
- Weighing the fine score in, since its draws are independent. The plain mean would have picked a wiring within 0.25% here. But fine scores have other short cuts, and chose the finalists.

Test: `tests/simulate/fine/test_errors.py` has an expected failure, for this wiring's error.

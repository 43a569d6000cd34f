# Fine steps of wirings that route alike are 2.2% apart, each with an error of 0.09%

Kind: wrong answer. Status: fixed.

Found in tests of scores.

Cause: a run stopped when its first seeds agreed. It allowed 1% for a collision that it had not seen, where one cost 12%, and sketches allowed nothing.

Fix: a run works out what one more flow on its busiest links would cost, and allows for that. The 14 wirings are 0.20% apart, with errors of 0.11%.

Test: `tests/simulate/fine/test_errors.py`.

Cost: more seeds. With the other mends, a re-check at 16,384 GPUs takes about 1.7 times as long.

# A new quote kept each phase's old power

Kind: wrong answer. Status: fixed.

After `--from` with other parts, prices or racks, a result had the new total power, but its `phases` had the old campaign's.
Found by comparing reused scores with fresh ones on random sites: 39 of 126 differed.

Cause: Only each phase's cost and moves were taken from the new orders.

Fix: So is its power. Its switches and links cannot differ, since a score is reused only if the same cables move.

Test: `tests/simulate/test_phases.py`.

Cost: none.

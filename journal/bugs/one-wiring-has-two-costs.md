# `evaluate` and `front.csv` gave a wiring its floor, though its order was saved

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. The bill of `c11a3876` came to 473,680, as `explain` said. `evaluate` and the folder's `front.csv` said 293,900, with no word of a floor.

Cause: Each view had to remember to price a result again. Those two did not, nor did the pages' download or `front --json`. A wiring that was given by a file or a name never got its order in `evaluate` or `explain`.

Fix: Every source now gives its fronts priced, so no view of a front can forget. `evaluate`, `explain` and `compare` look for the order by the wiring's key, however it was named. A cost that is still a floor is marked beside the wiring's name.
The first try left `front.csv` wrong for a textbook member, since the report swapped members for their marked copies. The audit caught that. A tester of the fix then found that another campaign's key still got the floor. Looking up a file's key takes up to 0.2 s at 16,384 GPUs.

Tests: `test_evaluate_gives_the_order_s_cost_by_key_and_by_file` in `tests/cli/test_payable_fronts.py`, and `tests/cli/test_saved_orders.py`.

# Archiving dropped wirings that were the pick of a question

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. After `archive`, two of five filtered picks became "no recommendation".

Cause: The service kept the contenders by their prices. One that was priced at 293,900 displaced others, though its order cost 473,680.

Fix: Once an order overrules a price, the contenders are weighed again from all of the stage's results, and the last summary keeps those. A server reads the log once more for that, and only for such a quote.
For a campaign that 0.8.0 has already archived, the service has only what that release kept, and weighs those by their orders. The archive's file gives the whole answer.

Tests: `test_archiving_keeps_every_pick_and_every_finalist` in `tests/cli/test_payable_fronts.py`, and `tests/fixtures/test_old_floors.py`.

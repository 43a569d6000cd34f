# The filter that is advised for surviving a switch keeps a pick that survives none

Kind: a broken promise. Status: fixed.

Found by a model acting as a tester of 0.8.0. Only the dearer of two offers claimed `port_failover`. The recommendation advised a resilience of at least 0, which gave the same pick, and the same advice.

Cause: The filter was advised if any passing wiring's job survived. But resilience assumes failover, so the filter keeps the offers that have none.

Fix: It is advised only if every offer fails over, so that it holds whichever wiring the new question then finds. Otherwise the sentence names the best wiring that survives, with its offer and its cost.

Test: the last of `tests/report/test_equals.py` follows the advice.

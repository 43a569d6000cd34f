# A wiring's score differs in its last bit with what its evaluator scored before

Kind: broken promise. Status: fixed.

Found in tests of scores, with irregular cable lists that fill the cache of plans.

Cause: a full cache flushed the demands that were being merged, so they were added in another grouping.

Fix: it drops only the plans, and each is made again when it is needed, with no work counted. The other place that empties the cache during
routing sums integers.

Test: `tests/simulate/screen/test_history.py`, which compares the counted work too.

Cost: none unless the cache fills.

# One death of the evaluators' template interrupts two steps

Kind: broken promise. Status: fixed.

Found in a review of changed tests: the pool's test had been loosened to allow it. A task that is interrupted three times is handed back.

Cause: all evaluators die with their template. The pool reported the first one's task as interrupted, and gave the next step to an idle evaluator whose end it had yet to see.

Fix: before it reports an evaluator's end, the pool takes out of use every evaluator whose template has died.

Test: `test_the_pool_outlives_its_template` in `tests/service/pool/test_pool.py`, which now allows one interruption.

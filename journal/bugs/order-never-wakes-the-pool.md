# A request for an order never woke a pool that had scaled to zero

Kind: a broken promise. Status: fixed.

Found by a model acting as a tester. 28 tries got 503, and the backlog's metric stayed at 0.

Cause: The refusal did not note that it had found no worker, as that of a score does.

Fix: It does.

Test: `test_a_refused_order_counts_toward_the_backlog` in `tests/service/web/test_families.py`.

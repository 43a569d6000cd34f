# "Prices: Left out" did not reach the design beside it

Kind: broken promise. Status: fixed.

Found in tests of clients. With two wirings compared, the second's bill had all its prices.

Cause: An option was copied only into designs that were loaded later.

Fix: It is copied into those that are open too.

Test: `tests/service/web/test_redraws.py`.

Cost: None.

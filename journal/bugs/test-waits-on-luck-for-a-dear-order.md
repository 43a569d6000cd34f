# A test relied on the search to re-check a wiring with a dear order

Kind: other. Status: fixed.

Found by a full test run. `test_evaluate_gives_the_order_s_cost_by_key_and_by_file` needs an order of over 1.1 times its price, and the dearest among the re-checked wirings was 1.007 times.

Cause: Which wirings a service orders and re-checks depends on timing. In seven runs side by side, five had one such wiring re-checked and two had none. Taking the ordered screens too left as few as one.

Fix: The test orders scored wirings until one is that dear. Its bound, campaign and assertions are the same, but the wiring may have only a screen.

Test: It passed in eight runs side by side.

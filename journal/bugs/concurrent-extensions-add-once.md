# Two `extend --by` at once both exited with 0, and only one added

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. Twelve pairs of `extend --by 100` added 1,900.

Cause: the command read the budget and sent a total, and an equal total is no change.

Fix: it sends the amount, as `{"by": N}`, and the server adds that in the commit that holds the request's receipt. The page asks for a total, so what it confirms was already true.

Test: `test_extensions_by_an_amount_all_add_though_they_come_at_once_and_are_repeated` in `tests/service/core/test_search_limits.py`.

Cost: `extend` gains `by`, and the client `extend_by`. A program that repeats such a request needs an idempotency key.

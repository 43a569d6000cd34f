# A what-if on a cancelled campaign never settled

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. One future changed only the GPU price.

Cause: Such a future is a question to the campaign, and the request demanded that its search be `done`.

Fix: Only futures with searches of their own are waited for.

Test: `test_a_future_has_its_own_price_and_warnings_even_in_a_cancelled_campaign` in `tests/service/web/test_families.py`.

# A what-if gave no warning of a model that cannot fit

Kind: a broken promise. Status: fixed.

Found by a model acting as a tester of 0.8.0. A job that needs 142 GB of 80 was scored in silence.

Cause: Only today's campaign had notes.

Fix: Each future has the warnings of `check` that today's lacks.

Test: `test_a_future_has_its_own_price_and_warnings_even_in_a_cancelled_campaign` in `tests/service/web/test_families.py`.

# A quote of a quote says that all is reused, though it lacks users' named wirings

Kind: broken promise. Status: fixed.

Found in tests of the new workers. A quote with a lower `max_cost` left two proposals out, and said so. A quote of that one, without
the limit, said only that all 60 results were reused. One of a quote that had saved nothing yet did not mention them either.

Cause: Only results in the earlier log were named, and these had just their names there.

Fix: `reuse` names each named wiring for which the earlier campaign had no result. If that has yet to reuse
anything, `reuse` says so.

Test: `tests/service/core/test_own_in_a_new_quote.py`.

Cost: None. The user must still score such a wiring again.

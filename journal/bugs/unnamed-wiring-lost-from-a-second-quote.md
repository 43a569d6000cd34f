# A quote of a quote does not say that a user's wiring without a name is missing

Kind: broken promise. Status: open.

Found by the tester of the last fixes, on three nodes. Three cable lists were scored, one of them with no `name`. A new quote was cancelled before it had
reused them, and a second was made from it. That one named the two with names, and said "In all, 2 of your wirings are left out". All three were.
With only the unnamed one, the status says no more than that all results are reused. No score or front is wrong.

Cause: the breeder looks for missing wirings among `names_by_key`, which drops empty names.

No fix was tried.

Test: `tests/service/core/test_own_in_a_new_quote.py`, expected to fail.

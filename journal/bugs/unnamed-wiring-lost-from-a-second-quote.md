# A quote of a quote does not say that a user's wiring without a name is missing

Kind: broken promise. Status: fixed.

Found in tests of the last fixes, on three nodes. Three cable lists were scored, one of them with no `name`. A new quote was cancelled before it had
reused them, and a second was made from it. That one named the two with names, and said "In all, 2 of your wirings are left out". All three were.

Cause: The breeder looked for missing wirings among `names_by_key`, which dropped empty names.

Fix: It keeps them. In the case that was found, [nothing is left out any more](quote-of-an-unfinished-quote-loses-wirings.md).

Test: `tests/service/core/test_own_in_a_new_quote.py`.

Cost: None.

# A quote of a quote ignores `start_from_known: false`

Kind: broken promise. Status: fixed.

Found in tests of clients. It took over 34 of 34 textbook builds.

Cause: They were known by their source, which the first quote had made `reused`.

Fix: They are known by `known_as`, unless the earlier campaign did without them too and so found any by itself.

Looking only at results whose source is `reused` let 13 through: a new re-check of a reused wiring has the source
`search`.

Test: `tests/service/core/test_own_in_a_new_quote.py`.

Cost: None measured.

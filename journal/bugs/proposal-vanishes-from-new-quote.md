# A proposal that breaks a new quote's limit disappears without a word

Kind: broken promise. Status: fixed.

Found in tests of vendors' files. Neither the status nor the report named it.

Cause: It was refused like any wiring of the search.

Fix: The status's `reuse` gives its key, its name and the reason.

Test: `tests/service/core/test_own_in_a_new_quote.py`.

Cost: None measured.

# `reuse` says that a result no longer fits when a user scored it first

Kind: wrong answer. Status: fixed.

Found in tests of clients' histories, as a lead. It was seen five times.

Cause: Only results with the source `reused` were counted.

Fix: Each earlier result counts once its key is saved in the new campaign, from any source.

Test: `tests/service/core/test_own_in_a_new_quote.py`.

Cost: None measured.

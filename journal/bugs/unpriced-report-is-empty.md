# The report for a vendor could have no wirings, and said nothing of it

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. Under a cap that was not settled yet, it had none of the shortlist's two.

Cause: The route ignored the standing, and an empty list was rendered like any other.

Fix: An unsettled cap gets 409 and an empty shortlist 422. Any other provisional report comes with a note.

Test: `test_no_file_without_prices_holds_money_or_is_empty` in `tests/service/web/test_families.py`.

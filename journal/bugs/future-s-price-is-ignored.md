# A future's own GPU price was ignored if it was the campaign's

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. A regret of 7.7% showed as none under another `--gpu-price`.

Cause: After merging, a stated price looked like an inherited one.

Fix: Whether the file states a price is read from the file.

Test: `test_a_future_has_its_own_price_and_warnings_even_in_a_cancelled_campaign` in `tests/service/web/test_families.py`.

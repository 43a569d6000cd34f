# `diff --max-order` compared the capped copy

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. It gave four differences that neither file had, and said that a pick which keeps the cap fails it.

Cause: It took the input of whichever campaign had answered, and priced the other's pick without the cap.

Fix: It compares the campaigns as they were submitted, and prices under the cap.

Test: `test_a_diff_under_a_cap_is_of_the_campaigns_and_prices_both_picks_under_it` in `tests/service/web/test_families.py`, and `diffs` in `validation/history`.

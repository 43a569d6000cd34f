# The report without prices ignores the page's filters

Kind: wrong answer. Status: fixed.

Found in tests of pages. It lacked the wiring that the page recommended.

Cause: The route took no question. Fix: It takes the same query as `pick`, and the page sends its own.

Test: `test_the_report_without_prices_is_for_the_question_on_screen` in `tests/service/web/test_redraws.py`. No cost.

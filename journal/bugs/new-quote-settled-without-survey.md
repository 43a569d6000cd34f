# A new quote said `settled` after one screen of its own

Kind: wrong answer. Status: fixed.

Found in tests of workers. The quote added a NIC, and 22 of 33 families were never tried.

Cause: Reused results counted toward the 10,000 evaluations, and the survey took their number for turns that it had taken.

Fix: They are not evaluations, though [their late finds still count](new-quote-hides-late-finds.md). The survey goes through [its list](plain-wirings-left-to-chance.md) by genome, and infers nothing from a count.

Test: `tests/search/test_coverage.py`.

Cost: A new quote needs 10,000 screens of its own to settle, and `search.evaluations` in its status leaves reused results out.

# Firmness keeps a pick that would break the buyer's filter

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. Under `--min-resilience 0`, a pick whose resilience would be -1 was called the best.

Cause: The moved scores were ranked unfiltered, and a page sent bounds taken from its marks. Fix: They are filtered, by the
figures as typed. A row says when the pick fails a filter, or all do.

The test is in `tests/report/test_firmness.py`. It costs nothing.

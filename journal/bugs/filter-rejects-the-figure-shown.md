# A filter that is typed as shown rejects its wiring in the terminal

Kind: broken promise. Status: fixed.

Found in tests of scores and advice. `--max-step-time 1.339` dropped the wiring shown as 1.339 s.

Cause: Only the pages' script had the rule. Fix: A typed figure keeps its digits, and `Filters` applies the rule.

The test is in `tests/report/test_shortlist.py`. It costs nothing.

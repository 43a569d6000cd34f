# `front` shows proposals without their names

Kind: broken promise. Status: fixed.

Found in tests of clients. `front` called each vendor's wiring "(yours)", where `shortlist` and the pages give its name.

Cause: The command read only the front. Fix: It also reads the names.

The test is in `tests/report/test_verdicts.py`. Cost: One more request.

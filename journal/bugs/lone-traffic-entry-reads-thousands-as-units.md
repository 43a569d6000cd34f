# `bytes: 500.000` is read as 500 if its entry is not in a list

Kind: wrong answer. Status: fixed.

Found in tests of files. `check` passed, and each message was a thousandth of what was meant.

Cause: The search for such numbers walks what was read beside what was typed, and stopped where one entry had become a list of one. Fix: It goes on into that entry.

Test: `test_traffic_has_two_readings_in_a_list_or_alone` in `tests/campaign/test_two_readings.py`. No cost.

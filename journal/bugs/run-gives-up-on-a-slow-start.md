# `run` gave up on its own server on a busy machine

Kind: crash. Status: fixed.

Found when `tests/cli/test_typed_amounts.py` failed in a full run on an overloaded machine. `fabricsearch run` exited with 1 and "No server would answer", before its search began. Nothing was lost.

Cause: The server checks a campaign in a child process, whose imports may still be under way when the first one comes. `run` waits for its server's start and for statuses for as long as the server lives,
but gave its submission only two tries, of 5 s and 10 s.

Fix: It repeats the submission in the same way, with one idempotency key.

Test: `tests/cli/test_slow_starts.py`. Also by hand, beside 14 busy loops on one core: the fourth try was answered, and the run ended well.
A first test paused that child, which does not work, since the server replaces a paused one.

Cost: If the server lives but can never take the campaign, `run` goes on printing "Still trying" and the reason until it is interrupted. Its other requests, which wait for no imports, keep the limit.

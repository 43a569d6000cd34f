# `audit --rescore` blamed honest workers once a later question had been settled

Kind: wrong answer. Status: fixed. No release had it.

Found by running `shortlist --gpu-price 2000 --min-resilience 0.5` on an honest run, and then the audit. It exited with 1, and said that three final results differed.

Cause: It compares every field but those that say where a result came from. `challenger` is one of those, and was added after that list was written. Its test asked no later question.

Fix: `challenger` is left out too. The list stays one of exceptions, so that a new field is compared unless someone decides otherwise: a false alarm is the lesser harm.

Test: `tests/cli/test_rescore.py`.

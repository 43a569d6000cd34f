# Time within servers is shown as the bubble

Kind: wrong answer. Status: fixed.

A job with no pipeline had a "Bubble" of half its step in 0.5.0, and then of all of it. That was an all-reduce on the scale-up links. Only a note under the table said so.

Cause: The bubble was what remained between computation and the step on an infinitely fast fabric.

Fix: The step is also found with infinitely fast scale-up links. The bubble ends there, and the rest is a part of its own, `within_servers_s`.
Giving each collective its own time within servers was the other way. It would have hidden how little of that time a wiring can change.

Test: `test_an_all_reduce_within_servers_is_no_bubble` in `tests/report/test_findings.py`.

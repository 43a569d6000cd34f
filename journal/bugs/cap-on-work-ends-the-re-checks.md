# The fine front lacks a fifth of what the search has found

Kind: wrong answer. Status: fixed.

Found by a study of held-back campaigns at 16,384 GPUs. With experts, fine fronts matched 66 to 72% of everything known, and overpaid by up to 46%. Most of what they lacked near the fastest was saved and never re-checked.

Cause: The band stopped at 600 s of counted work, and nothing said so. Dear re-checks were also held to a higher worth, and the last waves ignored bounds.

Fix: Waves go on [until the fine front stops gaining](../re-checking-to-the-end.md). Only a user's own limit ends them sooner, and then the status and the report say so.

Cost: 1% more processor time on team 02, and 119% more on team 03 at half its budget.

Test: `tests/search/test_recheck.py`, and `tests/service/core/test_questions.py` for the limit.

# A wiring whose screen ties with a cheaper one is never re-checked

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. On 64 GPUs and three meshed switches, "You can order this" named a pick of 62.49 ms. A saved wiring with one more cable had the same screen, no fine score, and a final step of 58.47 ms. The regret was 6.8%.

Cause: The race took a dearer wiring with the same tiers and the same screen to have [idle side links](../recheck-policy.md#ties-with-a-cheaper-wiring), and closed it for every purpose. But a screen sees only the busiest link of its own draws, and other draws load the added links.
The rule also ignored whether the cheaper twin could be picked. One that had failed, needed a second class or drew too much power hid its twins too.

Fix: The rule is gone, for fronts and for questions. A tie is scored by its estimate, as any wiring is. A wiring that cannot be picked no longer takes one of the 60 places of the best screens either.
The histories' checker excused such ties, and no longer does. [The figures](../picks-by-brute-force.md#ties) have what it gains and costs.

Tests: the first two of `tests/report/test_equals.py`, and `test_a_dearer_twin_is_rechecked_as_if_its_screen_did_not_tie` in `tests/search/test_recheck.py`.

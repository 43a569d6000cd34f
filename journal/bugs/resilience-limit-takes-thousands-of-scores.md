# A resilience limit near a campaign's best takes thousands of scores to settle

Kind: slow. Status: fixed.

Found by [`validation.regret`](../regret.md#a-resilience-limit-near-the-best-is-slow). Seven questions on team 01 took 1,181 to 2,995 scores, and up to 461 core-seconds. None of their picks had any regret.

Cause: a challenger that breaks a filter when it is re-checked is replaced, without limit. Team 01 has a plateau of wirings whose resilience the screen overrates:

| Resilience by the screen | Re-checked | Change: median, 99th percentile, most | Reach 0.866 |
| --- | --- | --- | --- |
| 0.860 to 0.865 | 399 | -0.0062, -0.0002, +0.0055 | 1 |
| 0.865 to 0.867 | 375 | -0.0034, -0.0021, -0.0017 | 0 |
| 0.867 to 0.869 | 1,863 | -0.0058, -0.0037, +0.0065 | 4 |
| 0.869 to 0.871 | 92 | -0.0052, -0.0051, -0.0050 | 0 |

Not built: settling after a cap on replacements, or leaving out wirings that pass by less than the least loss seen so far. Only about one wiring in 500 passes, and its screened resilience does not set it apart.
Either rule could stop before it, and so trade a slow answer for a wrong one. The cure is a screen that tells those wirings apart.

Fix: A request [stops at a limit of scores](../scouts.md), and says that the pick is not settled. The next carries on.

Cost: None, but such a question takes as many scores in all as before.

Test: `tests/report/test_question.py`.

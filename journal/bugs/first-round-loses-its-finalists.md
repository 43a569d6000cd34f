# A long search's first round of finalists was dropped if its challengers were late

Kind: slow. Status: fixed.

Found when `test_a_long_search_scores_finalists_before_its_last_screen` failed after a change to the search. The test was then given 30 challengers in place of 300.

Cause: at 90% of the budget, the pick so far gets a round of each stage, and its finalists waited for 94% of its challengers. At 98% that round was dropped, finished or not.
How many challengers there are depends on which wirings the search has drawn, so any change to the search moved it. Three seeds of the simulated world made 59, 266 and 281 re-checks.
In the failing run the round had 256 challengers, and 74 fine scores were in at 98%. Real runs of `6k-deep-pipeline` lost their round too, and had no finalist for 5,000 re-checks.

Fix: a round that still waits at 98% chooses its finalists from the scores that are in.

Test: that one, in `tests/service/core/test_questions.py`, with 300 challengers again. In the three seeds, the first final score now comes 41 to 95 results before the last bound.

Cost: some early finalists are beaten later. `6k-deep-pipeline` had 28 final scores, where other seeds had 19 to 24, and `4k-experts` had 32 in place of 22.

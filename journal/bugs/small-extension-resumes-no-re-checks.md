# A small extension searched nothing, and resumed none of the limited re-checks

Kind: broken promise. Status: fixed.

Found in tests of the core, as the rest of [an earlier bug](extension-never-resumes-limited-re-checks.md). Team 03 with `--max-minutes 0.7` ended short of 247 re-checks. Four extensions of up to 3,000 each ended in 4 s with nothing new.

Cause: the band got its time again only with a new wiring. And an extension's share of the minutes also paid for starting the breeder and reading the log, so a small one saved none.

Fix: a breeder that starts with some of the limit left gives the band its time again, once it has read the log. Minutes count from then, or from its first lease if that is earlier.

Tests: `test_an_extension_carries_on_with_the_rechecks_though_it_too_ends_at_its_limit` in `tests/service/core/test_questions.py`, and `test_reading_the_log_takes_none_of_an_extension_s_minutes` in `test_search_limits.py` beside it.

Cost: a search may outlast `max_minutes` by its breeders' starts.

The test's script was run again on three cores, but its first campaign was still scoring its finalists when it was stopped after ten minutes. So the fix is shown only in the simulation.

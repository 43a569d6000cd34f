# The pick of an older simulator's campaign was called settled

Kind: wrong answer. Status: fixed.

Found in tests of upgrades. For a folder or an archive of 0.6.0, `shortlist --json`, `export --json` and `pick()` had `settled: true`. The manual says that such a pick stays provisional.
The manual is right: a script that buys on `settled` would have bought a pick that today's release knows may cost 20% too much.

Cause: without a standing, `is_settled` trusted any finished campaign whose pick had final scores. A standing, in turn, asked only whether scores were missing. Neither looked at the simulator.

Fix: both are false for an older simulator. A standing with nothing left to score gives that as its `problem`. The ranking is untouched.

Tests: `test_the_pick_of_0_6_0_is_the_same_but_provisional` and `test_an_old_campaign_that_lacks_no_score_is_not_settled_either` in `tests/fixtures/test_old_archives.py`.

Cost: none.

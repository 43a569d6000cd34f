# After an upgrade, an archived campaign still answered `settled: true`

Kind: a wrong answer. Status: fixed.

Found by a model that tested the upgrade from 0.7.0. `GET question` said settled, while `GET pick` said not to order on those scores.

Cause: an archived campaign answers from the standing that was noted before archiving, and only the live path looked at the simulators.

Fix: the noted standing is given as unsettled, with the live path's reason, if the campaign's simulators are older.

Test: `test_what_was_settled_before_archiving_is_not_settled_under_a_newer_simulator`, in `tests/service/core/test_upgrade.py`.

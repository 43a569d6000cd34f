# Archiving on full disks dropped the contenders that were saved after a campaign's end

Kind: wrong answer. Status: fixed.

Found in tests of clients' histories. A vendor's list was a finished campaign's best wiring. After archiving on full disks, only servers that had
been asked before still listed it under `contenders`, and none did after a restart. A later question's challengers could vanish from a pick in the same way.

Cause: A full store takes no new summary, so later results stay in their lanes. Nothing weighed them once the campaign was archived.

Fix: All such results were scored for users, so the tally holds them in full. An archived campaign weighs them from there.

Test: `test_later_contenders_outlive_archiving_in_a_full_store_on_every_server` in `tests/service/core/test_contenders.py`.

Cost: None.

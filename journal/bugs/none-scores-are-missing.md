# `shortlist` says that "None scores are missing"

Kind: wrong message. Status: fixed.

Found in tests of load, when no worker could score 127 of a question's wirings.

Cause: The last plan passes over such wirings, so it has no stage. The standing took its count from them and its stage from that plan.

Fix: The standing has the stage at which the first of them was refused, and counts those of that stage.

Cost: None.

Test: `tests/service/core/test_questions.py`.

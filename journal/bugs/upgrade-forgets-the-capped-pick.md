# After an upgrade, a capped question ignored its copy

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of the upgrade to 0.9.0. `shortlist --max-order` named a wiring that was 20% slower than before the upgrade, while `GET pick` gave the old answer.

Cause: The client followed a copy only if the standing could be settled, which an older simulator's never is.

Fix: It follows the copy of an older campaign too. Copies are still found by the digest that 0.8.0 gave them.

Test: `test_a_copy_of_release_0_8_0_still_answers` in `tests/fixtures/test_old_archives.py`.

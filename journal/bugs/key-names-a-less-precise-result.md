# A key could name its screen though it had fine or final scores

Kind: a wrong answer. Status: fixed.

A model that tested 0.9.0 left it as a lead. `explain KEY` went by the screen for 1 of 62 wirings with final scores.

Cause: A key resolved to the first list that had it. For a member of the screen's front that was off the later fronts, that was its screen.

Fix: A key resolves to its most precise stage, as on the service.

Test: `test_a_member_of_the_screen_s_front_is_named_by_its_fine_scores`, in `tests/cli/test_named_results.py`.

Cost: Up to three more look-ups for a whole key.

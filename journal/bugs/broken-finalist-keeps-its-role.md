# A finalist that broke a filter was not replaced in its role

Kind: wrong answer. Status: fixed.

Found in tests of picks. On the tutorial's campaign, `export out cheapest --max-step-time 8.455` ordered a wiring at 2.659M as settled, though one at 2.346M passed by both its scores.
That is likely, since the cheapest under a limit stands next to that limit.

Cause: The shortlist to be scored came from fine scores, with the finalists that had broken a filter still among them. A role's holder thus counted as scored, and the role went to whichever finalist came next.
The same held with no filter, where the final step of `cheapest` was too long for it to be usable.

Fix: Both sorts are left out before the shortlist is drawn up, and neither stands in for another wiring. Each replacement takes a wiring away, so a question ends, and a request keeps its limit of 200 final scores.
Ranking fine and final scores together was rejected untried: where final steps are longer throughout, every wiring near any role would be scored in turn.

Test: `test_the_cheapest_is_replaced_if_its_final_step_is_too_long` in `tests/report/test_question.py`.

Cost: One more round of final scores for each replacement. On the tutorial's campaign, `shortlist out --max-step-time 8.388676` took 5 final scores in place of 1, and 47 s of processor time in place of 22. Its `cheapest` cost 2.332M in place of 2.639M.
With two more questions after it, the three took 8 final scores in place of 5, and 100 s in place of 85. Those are single runs on a busy machine.

# The rows beside a pick that passed by its final scores alone were another wiring's

Kind: wrong answer. Status: fixed.

Found in tests of [the fix for textbook designs](stand-in-hides-the-best-textbook-design.md), in 4 of 315 questions on invented scores, where limits were set at finalists' own final scores.
The best textbook design was missing or trained for 16% more than another, or the way to spend less was missing. A buyer gets such a limit by typing the pick's step as it is shown.
Three such limits on a real campaign of 256 GPUs gave right rows, so it has not been seen on real scores.

Cause: The pick's fine scores were looked for among the wirings that pass by fine scores. If it was not there, the rows to be scored were chosen beside the fine leader, which has another cost and family.

Fix: They are looked for among all wirings. Then none of 385 such questions had a wrong row.

Test: `test_rows_stand_beside_a_pick_that_passes_by_its_final_scores_alone` in `tests/report/test_question.py`.

Cost: none. Other wirings get the final scores.

# With phases, `explain` gives the last phase's worst failure as the final score's

Kind: wrong answer. Status: fixed.

Found in tests of advice. A `zcube` that grew from 256 to 1,024 GPUs was "2.6% slower", where its final score had 8.2%, from phase 1.

Cause: `Evaluator.explain` ignored a candidate's phases. The routing that a wiring needs was also the last phase's alone, and the stress section did not say that it was.

Fix: Each phase is explained. The table names each one's failures, and its last row is the worst phase's. The routing is what any phase needs.

Test: `test_the_worst_failure_is_the_final_scores_whichever_phase_has_it` in `tests/report/test_explained_figures.py`.

Cost: the earlier phases' failures are simulated too. JSON has them under `explanation.earlier_phases`.

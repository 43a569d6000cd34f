# A fine step can be 3% off, with a saved error of 0.5%

Kind: wrong answer. Status: fixed.

Found by holding fine scores against the final ones of a whole run: three of 16 finalists of team 01.

Cause: on some wirings with side links, a scattered job's step has two values 30% apart, and a third of its draws or more take each. A fine score makes two draws.
If they agree, it believed them, and took the screen's other value for the screen's error. Final scores make enough draws, so picks are not affected.

Fix: draws that belie their prior are saved with half of that gap as a further error. Those three missed by 2.6, 6.1 and 4.1 errors, and now by 2.6, 2.2 and 1.0. Their steps are as far off as before.

Test: `tests/simulate/fine/test_priors.py`.

Cost: none in time. The saved errors of three other teams rose by at most a sixteenth.

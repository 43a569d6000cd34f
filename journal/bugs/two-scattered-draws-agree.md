# A fine step can be 3% off, with a saved error of 0.5%

Kind: wrong answer. Status: open.

Found by holding fine scores against the final ones of a whole run: three of 16 finalists of team 01.

Cause: on some wirings with side links, a scattered job's step has two values 30% apart, and a third of its draws or more take each. A fine score makes two draws.
If they agree, it believes them, and takes the screen's other value for the screen's error. Final scores make enough draws, so picks are not affected.

To mend it, draw again while the screen and the draws disagree, and count the screen's draw in their spread.

Test: `tests/simulate/fine/test_priors.py`, which is expected to fail.

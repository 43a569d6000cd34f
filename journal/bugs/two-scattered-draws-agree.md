# A fine step can be 3% off, with a saved error of 0.5%

Kind: wrong answer. Status: fixed.

Found by holding fine scores against the final ones of a whole run: three of 16 finalists of team 01.

Cause: on some wirings with side links, a scattered job's step has two values 30% apart, and a third of its draws or more take each. A fine score makes two draws.
If they agree, it believed them, and took the screen's other value for the screen's error. Final scores make enough draws, so picks are not affected.

Fix: draws that belie their prior are saved with half of that gap as a further error. Those three missed by 2.6, 6.1 and 4.1 errors, and now by 2.6, 2.2 and 1.0. Their steps are as far off as before.

Test: `tests/simulate/fine/test_priors.py`.

Cost: none in time. The saved errors of three other teams rose by at most a sixteenth.

## The steps themselves

A larger error is no cure, so we scored the test's wiring under 60 sets of draws, against a final score of 2.181 s. Scattered draws that differ, or that belie the screen, now lead to 11 to 16 of them, as in 36 of those scores.
All but one were from 1.2% too fast to 0.7% too slow, and 0.47% off in root mean square, which is their saved error.

The other was 8.5% too slow, by the same mistake in the drained job. Its first two draws were both a rare one that is 38% slower, and only scattered draws that belied the screen led to more.
Now drained ones do too. That score gets 16 draws and is 1.8% too slow, with a saved error of 1.5%.

Two draws that agree with each other and with the screen still end the matter, so a rare slow draw can be missed. Final scores make enough draws for that.

Test: `test_two_draws_that_agree_by_chance_against_the_screen_do_not_set_the_step`. Cost: 13 of 157 front wirings of the eight teams that hash had such drained draws, and a team's fine scores take 0 to 7% longer.

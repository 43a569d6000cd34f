# The terms that a fine score takes from the screen can together be over 0.3% off

Kind: a wrong answer. Status: fixed.

Found by a model that read every check which had changed since 0.7.0. When [priors](../priors.md) replaced carried terms, the test that their errors together stay within 0.3% became one that each stays within 0.6%.
The product followed the looser rule: a term whose run was dear enough was left at its prior. The score's saved error included it, but 0.6% is more than the 0.5% by which fronts are matched.

Fix: of the placements that get no run, the one with the largest error gets a draw until the rest are within 0.3% together.

Cost: of 142 front wirings of the eight teams that hash, 14 got a further run. Their scores moved by up to 0.3%, and their saved errors fell by up to 0.27 points. A team's fine scores take 0 to 8% longer, and one of team 09 went from 0.7 to 1.5 s.

Test: `test_the_carried_errors_together_are_within_the_aim`, in `tests/simulate/fine/test_priors.py`.

# The terms that a fine score takes from the screen can together be over 0.3% off

Kind: a wrong answer. Status: open.

Found by a model that read every check which had changed since 0.7.0. When [priors](../priors.md) replaced carried terms, the test that their errors together stay within 0.3% became one that each stays within 0.6%.
The product follows the looser rule: a term whose run is dear enough is left at its prior. The score's saved error includes it, but 0.6% is more than the 0.5% by which fronts are matched.

Left to try: run terms until the rest are within 0.3% together, and measure what that costs on wide expert groups.

Test: `test_the_carried_errors_together_are_within_the_aim`, in `tests/simulate/fine/test_priors.py`, is expected to fail.

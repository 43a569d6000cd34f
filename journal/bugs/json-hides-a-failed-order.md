# The JSON of `score` and `evaluate` did not say that a wiring cannot be bought

Kind: a wrong answer. Status: fixed.

A model that tested 0.9.0 left it as a lead. A program got the price's floor, where the text said that the order had failed.

Cause: A failed order has no figures to lend, so it left no trace in the record.

Fix: The JSON has the reason in `no_order`. No field of a result could say that, since its scores stand.

Test: `test_a_verdict_says_that_a_proposal_cannot_be_bought_and_favours_no_such_wiring`, in `tests/cli/test_payable_fronts.py`.

Cost: None.

# Links without which a job has no route count as no stop

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. 56 GPUs each needed their link to a hub, and no stop was counted.

Cause: A link was fatal only if it was a GPU's only one. Fix: Each result saves its `lifelines`, counted from the graph. A first
guess from the ports alone overcounted, and was dropped. See [one recommendation](../one-recommendation.md).

The test is in `tests/fabric/test_lifelines.py` and `tests/report/test_pick.py`. Cost: A result's `needs` is a few bytes longer. Older results
keep the old rule.

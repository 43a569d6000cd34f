# The fine stage overruled its own run of a failure

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. A ZCube of 256 GPUs with a pipeline of experts had a fine resilience of 0.515, where the final one is 0.586.

Cause: the fine stage took the larger of the screen's slowdown and its own. The screen's healthy step was 15% too fast and its failed step nearly right, so its ratio was far too high.

Fix: a run stands. The larger ratio was there because another switch may be the worst if the screen's proves mild. If both the screen's step and its ratio exceed the run's, that now adds at most a twentieth of the delay, and half of the rest joins the error. [The options](../one-failure.md#the-fine-stage) were measured. The ZCube has 0.590.

Test: the last in `tests/simulate/test_worst_switch.py`. It costs nothing.

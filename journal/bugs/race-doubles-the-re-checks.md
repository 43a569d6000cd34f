# The race makes about twice the re-checks that the waves did

Kind: wasted work. Status: open.

Found by a model that read every check which had changed since 0.7.0. When [the race](../race.md) replaced the waves, the bounds of `tests/search/test_recheck.py` were raised to fit it, and nothing said so.

| Noise and bias of 4,000 made-up fine scores | The bound of 0.7.0 | Re-checks now |
| --- | --- | --- |
| 0, 1 | 120 | 191 |
| 0.02, 1 | 330 | 670 |
| 0.05, 1.2 | 580 | 1,156 |
| 0.03, 0.8 | 440 | 639 |
| 0.03, 1 | 440 | 784 |

The fronts match as well as they must. Of the 670, the cover of the screen's front is 112 and the probes are 60. The other 500 are chosen by risk, in rounds that go on until under one member in 200 is likely to be missed.
They match all of the true front in each row, where the waves had to match 99%. So the race buys a closer match than those bounds asked for.

Tried: rounds that take away only 70% of the risk, or 40%. The rows with 670, 1,156 and 784 fell to 574, 990 and 783, or to 584, 1,011 and 708. A real search of 3,000 then matched 95.1 and 94.2% near the fastest, for 95.9%.
[On whole logs](../race-peers.md#what-failed) that cost matches too, and was not kept. The far larger waste there, which these made-up scores do not show, is cured.

Tests: `test_the_true_fine_front_takes_few_rechecks` and the one after it have the first bounds, and are expected to fail. The raised bounds stay too, so that it gets no worse.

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

The fronts match as well as they must. Sixty of each count are probes, and the rest has not been traced.

Tests: `test_the_true_fine_front_takes_few_rechecks` and the one after it have the first bounds, and are expected to fail. The raised bounds stay too, so that it gets no worse.

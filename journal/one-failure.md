# One model of a failure

## The problem

Four pieces of code each worked out what a dead switch does: the screen's table, the fine stage, the final stage's suspects, and outages. Testers of 0.8.0 found ten cases in which they disagreed, and each has a page under `bugs/`.

To see how far that went, 100 random cases of 64 GPUs from `tests/simulate/failure_cases.py` had every switch taken down. They mix one to four ports, shared and separate spines, both routings, pairings and failovers, and plain, dense and expert jobs. Every second case has a mix.
Each cell is the error of a job's failed step: its root mean square, and the lowest.

| Score | Against | Alone, before | After | Tenants, before | After |
| --- | --- | --- | --- | --- | --- |
| Screen | Its own worst outage | 2.8%, -12% | 0.0%, -0.1% | 9.2%, -43% | 0.5%, 0% |
| Screen | The worst switch by `final` | 3.0%, -13% | 1.1%, -2.9% | 7.4%, -38% | 3.7%, -3.6% |
| Fine | The same | 1.0%, -7.2% | 0.6%, -2.5% | 5.4%, -28% | 1.3%, -2.5% |
| Final | The same | 0.2%, -0.9% | 0.2%, -1.7% | 4.1%, -28% | 0.2%, -1.1% |

"Before" already has the mended outages and tenants' plans, and its reference is the worst final outage. "After" has only the first 70 cases, which lack the worst of "before". Its reference is a final score that fails every switch, and for cases with no mix the final score itself.
Six of the worst cases were run apart. Their screens equal their worst outages, their final steps are at most 0.9% too fast, and one tenant's fine step is 8.5% too fast.
One tenant's screen went from 43% under its own outage to 53% over its final step. That is the [error of the screen's neighbours](tenants.md#the-screen), which a failure now shares.

## The screen

| Option | Verdict |
| --- | --- |
| Run the fluid step for every switch | The fluid step needs sums of loads, which list no messages and so cannot be failed. Its bounds would also need it never to fall as a pace rises. |
| Scale what the fluid step and the neighbours add by the failure's exposed time | It is free, but it is one more model, and it cannot see a switch that carries only a neighbour. |
| Screen the worst switch again as an outage (chosen) | It is the outage's own code, so the two agree. At 16,384 GPUs it takes 3 to 6 ms on a tree. |

The longer of the two steps stands, so every bound that rested on the table is still sound. Only a screen that no rival has stopped gets so far. A failure that costs under 2% is not screened again. The sweep above ran with 1%, which made HPN's screen at 16,384 GPUs three quarters dearer and changed none of its figures.

That left bounds unable to reach a confirmed rival, so [the worst guess is now confirmed too](bounds-and-outages.md).

## A tenant's suspects

Adding the neighbours' own suspects was the first idea. But a switch can slow no tenant alone and still crowd two onto one link, since each alone is held back by its ports.
So the mix's traffic is one load, in which each tenant has the lane that a pipeline stage usually has. A lane's pace is that of the busiest link that it uses, so the existing search covers every switch for it, with its symmetries and bounds. Its worst are screened as outages, and are suspects in the final stage.

## The fine stage

It fails only the screen's worst switch. If that proves milder than the screen said, another may be the worst. These are its errors on the 70 cases, as root mean square and highest:

| The failed step is | Alone | Tenants |
| --- | --- | --- |
| At least the screen's ratio, as in 0.8.0 | 0.54%, +2.2% | 3.2%, +16% |
| At least the lesser of the screen's ratio and its step | 0.53%, +2.2% | 2.9%, +14% |
| The run alone | 0.71%, +2.2% | 1.25%, +6.4% |
| The run, raised towards that lesser one by at most 5% of its delay (chosen) | 0.60%, +2.2% | 1.28%, +6.4% |
| By at most 10% | 0.56%, +2.2% | 1.5%, +7.0% |

The run alone also broke a law: two leaves tied in the screen and differed by 0.02% in a run, so doubling every speed changed which was failed.

## The cost

These are processor seconds of 0.8.0 and then of this design, on a busy machine. Scores whose work is unchanged differed by up to a third between runs.

| Campaign and wiring | Screen | Fine | Final |
| --- | --- | --- | --- |
| `examples/256.yaml`, HPN | 0.006, 0.009 | 0.07, 0.09 | 0.52, 0.58 |
| `examples/16k.yaml`, HPN | 0.013, 0.019 | 0.14, 0.18 | 4.5, 4.2 |
| `examples/16k.yaml`, ZCube | 0.26, 0.45 | 1.0, 1.3 | |
| Four tenants on 512 GPUs, 4:1 | 0.006, 0.011 | 1.0, 1.4 | 3.2, 3.5 |
| Eight tenants on 2,048 GPUs, HPN | 0.027, 0.071 | 1.9, 2.6 | 5.7, 6.7 |
| Two tenants on 16,384 GPUs, HPN | 0.020, 0.092 | 0.15, 0.29 | 4.8, 4.8 |

That ZCube's final resilience is 0.577, and its fine one is now 0.579.

## Left open

- Under `spray`, an irregular wiring's [weights can differ](bugs/failed-switch-keeps-its-spray-weights.md) between a score's failure and its outage.
- The longer step stands, so a screen can be [harsher than its outage](bugs/the-failure-table-is-harsher-than-the-outage.md). On 300 irregular wirings, nine were over 4% harsher, and at most 17%. Lowering them would need bounds that do not rest on the table.
- A cable list has no dead ports. So without a leaf, two of its GPUs that have three ports each share a message evenly, where an outage gives one port half. Only a spine's outage is tested against its list.

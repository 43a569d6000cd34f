# Recommending one wiring

**Problem.** The knee balances the fabric's three objectives and knows nothing of the GPUs. On
`examples/16k.yaml` after 2,000 screens it cost 117.25M at 3.889 s, beside 66.86M at 3.937 s. With GPUs at
35,000, that is 5.5% more for the same training. The figures below are from that run, or from its extension
to 8,000 screens.

## What to minimise

The cluster's price times the step time, with the time that failures lose. It needs no lifetime and no
interest rate, since they multiply every wiring alike.

| GPU price | The pick | Cost | Step |
| --- | --- | --- | --- |
| 0 | 1x400G, two tiers | 54.43M | 4.480 s |
| 5,000 to 35,000 | ZCube, 2x200G | 66.86M | 3.937 s |
| 70,000 | 2x200G, rails, two tiers | 77.83M | 3.899 s |
| 150,000 | 2x400G, rails, two tiers | 106.63M | 3.843 s |

So a rough price is enough, and 800G behind PCIe 5 does not pay at any real one. The runner-up at 35,000 is a
two-tier Clos at 73.22M, 0.21% behind. That is less than the model's error, so the opening shows the
neighbours and not the pick alone.

## Failures

**The rates.** HPN's 0.057% of links a month gives 16,384 single-homed GPUs 112 stops a year. Llama 3 had 237 a year
from switches and cables. Neither paper splits optics from cables, so the optics' rate is an estimate that
closes that gap. HPN's restart of about 90 minutes cannot hold at this size: Llama 3 had 419 stops in 54 days
and kept over 90% of its time. MegaScale's 25 minutes is the default.

**A wrong guess:** that a dead link of a dual-homed GPU costs next to nothing. A step waits for its slowest
GPU, and that one has half its bandwidth. The next guess, that it costs as much as the worst switch, was too harsh:
it charged two 200G ports about as much as one 400G port, and with a repair of four hours over twice as much. So single links were
removed and screened (`python -m validation.one_link`, six draws each):

| Wiring | Worst switch | A GPU's link | A link between switches |
| --- | --- | --- | --- |
| 2x200G, two tiers | 17.1% | 10.2% | 0.00% |
| 2x200G, two tiers and side links | 20.3% | 7.6% | 1.14% |
| ZCube, 2x200G | 35.9% | 10.6% | 3.88% |
| 2x400G, two tiers | 1.0% | 0.1% | 0.00% |

| Option | Verdict |
| --- | --- |
| Screen links for every wiring | Exact, but a fourth score: stored results lack it, and every screen would pay. Not built. |
| HPN's 6.25% for every wiring | 60 times too much where 2x400G has bandwidth to spare behind a 450G host link |
| A share of the saved worst slowdown: 0.4 and 0.05, the means over nine finalists (chosen) | Within a factor of two where it matters. It overstates losses that are under 0.2% anyway. The shares come from one campaign. |

**What they change.** One port a GPU loses 0.7 to 0.9% of its time, two of 200G 0.2 to 0.6%, and two of 400G
0.02 to 0.16%. Here the best single-homed wiring is 2.3% behind, so failures are not what decides it. The pick
holds with no failures at all, with a restart of 90 minutes, and with 13 times the switch failures. It moves to
the Clos with a repair of two hours, or ten times the link failures. At 256 GPUs failures lose 0.01%, and the pick
is a single-homed rail-only design. That is right by the sum, so it stands, with a sentence on what one switch can do.

## Picking again under a filter

| Option | Verdict |
| --- | --- |
| Work out the knee of what passes, as `shortlist` did | A budget of 150M changed the knee from 117.25M to 68.60M, though both pass, as the scale shrank. A page would need all the rules again in JavaScript. |
| Ask the server | The report has none. |
| One order for the whole front, and the first that passes (chosen) | The pick stays at 117.25M until the budget excludes it. The page needs only the order of its marks. A browser test holds it to the terminal. |

Making a page now takes 18 to 22 ms for 235 to 349 wirings, where it took 6 to 11.

A knee whose serious wirings span almost nothing weighed 1% of the fabric's cost like 1% of step time. In
a 64-GPU case that preferred a step 17% longer. Hence the least ranges, in the ratio of ten to one.

## Firmness

[Futures](futures.md) have replaced this.

| Option | Verdict |
| --- | --- |
| Search again for each case | Right, but five more campaigns |
| Re-check a few wirings in each case | A re-check costs many screens, and `run` would end late |
| Screen up to 24 wirings, and move their saved scores in proportion (chosen) | About 1 core-second a case at 16,384 GPUs, beside the report's studies. A case that changes nothing gives back the saved scores, so the gap between the stages cannot unseat the pick. |

It finds the case that matters here: with a host link of 900G, a 2x400G wiring at about 105M replaces the pick. With
the finalists first and only 16 wirings, the best replacement (0.66% ahead) was once crowded out by one 0.44% ahead.

Doubling `ep` alone made a 64-GPU job 36% faster, since each GPU then held half as many experts and sent half
their gradients. That is not next year's model, so the experts double too.

On the service each case is a call of its own to the children that study designs, and is kept. Those calls had no
share for each team, so one team's slow studies could take both children. Now there are three, and a team gets two.

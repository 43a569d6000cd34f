# Where expert groups span racks, the screen sees a third of what missing trays cost

Kind: wrong answer. Status: fixed.

The case is 5,184 GB300s, sprayed, running DeepSeek-V3 on 4,608 with `ep: 128`, `pp: 2` and two virtual stages. A search of 1,500 picked leaves that take three GPUs
from every rack, with 8 uplinks each (6.75:1). It loses 2.4% with a tray out of every eighth rack, and 9.2% with one out of every rack.
The screen's drained step is 0.35% longer than packed, and the final stage's 1.4%.

## What it is not

| Guess | Finding |
| --- | --- |
| A lucky draw that the search bred towards | Only a little. In the fine simulator the screen's draw costs 0.95%, and eleven uniform ones 0.24% to 2.9%, with a mean of 1.4%. The screen gives all twelve 0.26% to 0.69%. |
| Whole racks move in place of trays | No. The job uses 64 GPUs of each rack, so ranks shift within it. Renumbered cable lists, which share no code with the placement, show the same gap. |
| The first stage stands for the others in a moved job | No. With a packed job's loads the screen's step is the same to 0.1 ms. |
| The final stage is too kind | No. Its 1.4% is the mean over draws, and 2.4% is one pattern within their range. |

## The cause

It is in [staggering](../../docs/model.md#staggering). We moved one collective at a time to the drained GPUs, and left the others packed. The table has the added milliseconds of a step of 1,925.

| Moved | The screen's draw: screen, fine | The worst draw: screen, fine |
| --- | --- | --- |
| The all-to-all | 0, 0 | 0, 0 |
| The all-reduce | 4.8, 4.7 | 12.1, 12.0 |
| Both | 4.8, 17.7 | 12.1, 56.4 |

So each is right alone, and the screen misses their meeting. A shifted rack sends both over the uplinks. Both stages gather their weights as the step starts, which fills those links,
and senders share a link equally. In the worst draw's events, each all-to-all of the first forward pass then takes 3.5 ms, beside 2.3 ms of computation. Packed it takes 2.3 ms and is just hidden.
The screen gives it 0.8 ms, for two reasons:

1. Only the last passes' all-to-alls are held up by the all-reduce (`held_up` in `simulate/screen/stagger.py`). The first passes' are not held up by the gather.
2. The hold-up is scaled by how much of the all-to-all crosses the all-reduce's busiest link. But an all-to-all waits for its slowest flow, however few cross there.
   When draining moves that link from a NIC to an uplink, the scale falls from 1 to 0.2, so the last all-to-alls get *faster*: 1.2 ms, from 2.2.

With `distributed_optimizer: false` there is no gather, and the first pattern still costs 0.3% in the screen and 1.5% in the fine stage. That was not traced, and may be the second reason alone.

## What it does to a pick

The pick's own scores are right, since they are final ones. But the search has no reason to try a few more uplinks. Training cost is in millions of dollar-seconds, without failures.

| Uplinks a leaf | Fabric | Training cost: screen, final | A tray out of every eighth rack | Of every rack |
| --- | --- | --- | --- | --- |
| 8, the pick | $20.08M | 587.77, 591.27 | +2.4% | +9.2% |
| 10, never screened | $20.31M | 587.79, 588.97 | +0.9% | +4.1% |
| 16 | $24.47M | 595.32, 595.96 | 0 | +0.5% |

So the pick trains 0.4% dearer than its neighbour. That search said that it had not settled. A longer one meets such neighbours by chance, and the re-checks then prefer them:

| Evaluations, seed | Pick | Drained, in the final stage | A tray out of every eighth rack | Of every rack |
| --- | --- | --- | --- | --- |
| 1,500, 1 | $20.08M, 6.75:1 | +1.4% | +2.4% | +9.2% |
| 6,000, 1 | $20.27M, 5.4:1 | +0.4% | +1.2% | +6.4% |
| 6,000, 2 | $20.85M, 5.4:1 | +0.4% | +1.2% | +6.4% |
| 20,000, 1 | $20.39M, 5.4:1 | +0.4% | +0.9% | +4.1% |

The default of 100,000 was not run.

## What was tried

Each rule was applied to the screen's table of times, for the pick and 30 wirings from the cheaper half of those within 15% of that search's fastest. The figures are the screen's step over the fine one's on the same draw, in percent.

| Rule | The pick, drained | Drained: mean, rms, most | Packed: mean, rms, most |
| --- | --- | --- | --- |
| Today's | -0.7 | -4.9, 6.1, -0.7 | -1.5, 1.8, -0.1 |
| The gather's floor takes the pace of all stages together | -0.7 | -2.5, 3.8, +4.6 | -1.3, 1.8, +3.2 |
| The first all-to-alls are held up as the last are, averaged over the first passes | -0.7 | -3.8, 5.4, +4.2 | -1.3, 1.7, +2.0 |
| The same, but what outlasts the computation is found before averaging | -0.7 | -1.6, 4.1, +5.9 | +0.5, 1.2, +4.2 |
| That, and in full if any of the all-to-all crosses the busiest link | +0.1 | -0.1, 2.8, +5.9 | +0.5, 1.2, +4.2 |

Holding up the last all-to-alls in full changed nothing on the pick, since a backward pass's computation hides them.

Only the last rule mends the pick, and it removes the bias. It was not kept. It makes the screen up to 6% too slow on wirings where it was never too slow, and that is the side on which
a good wiring is never re-checked. It also jumps when one flow changes its link. It was tried on one job of its kind, and not on laps, shards or failures.
A likely source of its excess is that the table has one time for all of a stage's first passes, of which the gather meets only some. That was one source of four.

## The fix

[Holding up sends](../held-up-sends.md) has the rule and its trials. The hold-up now comes from the links that the all-to-all really uses, and applies to as many
of the first stage's first sends as the gather lasts for. The campaign above was not kept, so we wrote another with the same job, and drew 30 wirings in the same way.

| The screen's step over the fine one's, in percent | Drained: mean, rms, most | Packed: mean, rms, most |
| --- | --- | --- |
| Before | -3.5, 4.0, -0.7 | -1.8, 1.9, -0.1 |
| After | -0.9, 1.5, +0.5 | -0.3, 0.4, +0.2 |

Test: `tests/simulate/test_hosts_out.py` on eight racks, where the screen gave 1.1% and the fine stage 3.3%, and `tests/attack/test_held_up.py`.

Cost: one more sum of routed loads for each job that sends in its passes, of 0.1 to 0.3 ms.

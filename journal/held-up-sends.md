# How the all-reduce holds up the sends in a pass

## The problem

The screen [saw a third of what missing trays cost](bugs/screen-underrates-missing-trays.md). It let the scatter of the gradients hold up the last all-to-alls, but not
the gather of the weights the first. And it judged whether the two share links by the mix's busiest link alone. Four earlier rules either missed the case or made good wirings 6% too slow.

## The rule

1. **Which links.** A `Meeting` is the all-to-all's load, plus as many bytes of the all-reduce on just those links that the all-to-all uses. Its pace says how far the slowest flow is held up.
   It is a [sum of loads that are routed anyway](shared-loads.md).
2. **How long.** Senders share a link equally, but a send gets all that the all-reduce leaves because it is slowed elsewhere.
3. **How many.** The all-reduce goes on beside the sends and between them until its overlapped share ends. Only the sends until then are held up.
4. **One time for the table.** Computation hides a send only so far, so the mean is of the stretches and not of the sends.

## Trials

Each is the screen's step over the fine simulator's on the same draw, in percent, as rms (most). *Racks* are 30 good wirings of 5,184 GB300s, and *eight racks* 42 cases of one thin family.
*512* is DeepSeek-V3 on two tiers, 24 cases each for 1, 2 and 8 stages. *Random* are 397 small textbook builds with `fsdp`, `ep` or `cp`.

| Rule | Racks: packed; drained | Eight racks | 512: `pp` 1; 2; 8 | Random: `fsdp`; `ep`; `cp` |
| --- | --- | --- | --- | --- |
| 0.5.0's | 1.9 (-0.1); 4.0 (-0.7) | 3.9 (-1.2) | 1.3; 0.4; 1.3 (+3.7) | 3.3 (+5); 2.0 (+10); 2.0 (+8) |
| Items 1, 3 and 4, at first | 2.3 (+5.4); 5.1 (+14) | 6.2 (+24) | 0.2; 2.9; 1.5 (+7.0) | 2.9 (+17); 2.0 (+10); 1.9 (+5) |
| With the four corrections below, each stage charged by its place | 0.6 (+1.3); 1.1 (+1.7) | 0.6 (+2.3) | 0.2; 0.4; 0.6 (+1.2) | 2.8 (+15); 2.0 (+10); 1.8 (+5) |
| The same, less the sends of earlier stages | 0.4 (+0.6); 1.2 (+1.2) | 0.6 (+1.4) | the same | the same |
| The same, but only the first stage meets the gather | 0.4 (+0.2); 1.5 (+0.5) | 0.6 (+1.4) | the same | 2.8 (+15); 2.0 (+10); 1.8 (+3) |
| **That, with the last two corrections** | 0.4 (+0.2); 1.5 (+0.5) | 0.6 (+1.4) | the same | 2.6 (+5); 2.0 (+10); 2.0 (+3) |

The first attempt was worse than no rule. Its worst cases showed four mistakes, none of which needed a fitted constant:

- The mean computation of all passes hid the first sends. A forward pass has two thirds of that.
- The scatter took the time of all stages together, though they scatter one after another.
- Later stages met the gather. Without virtual stages they start only after it, since the first pass cannot end sooner.
- Item 2 was missing. Groups within a leaf were charged three times their time for an all-reduce that used an eighth of their NICs.

Subtracting earlier stages' sends is a little closer, but a stage's time could then fall as a pace rises, which every bound forbids. Charging the first stage alone is the
simplest, and errs on the fast side, where a re-check corrects it.

Two more corrections came from single cases. Side by side, the first stage's all-reduce stood for all at its own size, which made one build 36% too slow.
And a packed job routes only its first stage's all-reduce alone, so the others' scatter still had the time of all stages: the bug's own test gave 6.9% for 3.3%. They now take the first stage's ratio.

## What remains

All of these sets guided the rule. On 182 frozen wirings of eight benchmark campaigns, which did not, the objective's gap to the fine stage kept its rms of 4.0%, and
the most by which the screen is too slow fell from 21% to 10%. That gap includes the stages' different draws.
On the fastest wiring of `03-multiplane-experts`, whose ports have twice the host link's speed, the screen is still 3.3% too fast on the same draw. That was not traced.

These terms were later replaced by [an event loop](fluid-step.md), which traced that gap.

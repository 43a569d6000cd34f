# Scattered stages that drift apart, and other terms that the screen lacked

## The problem

Near the fastest, the screen's scattered step was 8.5% too slow on team 06, and 3 to 6% on the interleaved expert jobs of teams 09 and 10. Its slowdown under a failure was 1 to 2% too low on five teams.
And a whole job re-checked 29,600 wirings of team 01, because one screen there was 10% too slow.

Errors below are the screen's time over the later stage's, in percent, as mean ± deviation. *Logs* are 100 wirings within 10% of the fastest, from whole searches. Their fine scores have a luck of 1 to 2% of their own when scattered.
*Variants* are the teams' jobs with one setting changed, replayed on 12 such wirings.

## Scattered steps

The screen was within 2% of *pacing* on these jobs, and the replays were 4 to 6% below both. Pacing follows the busiest link of each moment. A replay waits only for the link that was busiest over the whole transfer, which is less if the other stages' traffic changes meanwhile.

**Short rounds.** While a stage runs one round of halving-doubling, the others pass through several, on other links. Its J is now that of a mix: the rounds take two draws in turn, each by its share of the bytes, and the stage's own share stays on one.
That keeps 59% of the variance. A window at a random phase would keep 61%, by calculation. No load more is routed.

**Room on the links.** An all-to-all alone waits for its NICs, so other stages cost it nothing until its links are as slow. The screen drew a straight line from A to J. It now draws it from the links' own pace alone, and takes the greater of that and A.
That pace is J times the ratio of A to J in the job's round of pairs.

| Logs | Before | Rounds | Room | As landed, with [fewer loads](fewer-loads.md) | Its worst, before and after |
| --- | --- | --- | --- | --- | --- |
| 06 | +8.5 ± 3.3 | +2.4 ± 1.5 | | +2.4 ± 1.5 | 15, 6 |
| 09, `moe-256` | +5.9 ± 3.3 | | +3.3 ± 2.7 | +3.3 ± 2.7 | 12, 10 |
| 09, `moe-512` | +3.2 ± 2.3 | | +2.0 ± 2.1 | +2.1 ± 2.1 | 7, 7 |
| 10, `sparse-512` | +5.8 ± 3.3 | | +3.0 ± 2.4 | +3.2 ± 2.5 | 13, 10 |

Neither term has a factor, but **where each applies was chosen by these variants**, so they are no held-out test. A ring's long rounds stay in step, and so do the passes of a plain pipeline.

| Variant | Before | Both terms everywhere | As landed |
| --- | --- | --- | --- |
| 03, a plain pipeline with two rings | +0.5 | -3.1 | +0.3 |
| 03, interleaved | +2.7 | -0.5 | -0.7 |
| 08's experts, plain and interleaved | -0.6, +2.4 | -3.3, -1.2 | -0.6, +2.2 |
| 09's and 10's experts, made plain | +2.9, +4.1 | +0.3, +1.0 | **+2.9, +4.1** |
| The same, interleaved with no overlapped sends | +1.2, +3.5 | -0.7, +0.5 | -0.7, +0.9 |
| 06 with 1, 2 and 6 chunks | +5.1, +4.0, +7.0 | +0.1, -2.5, -0.1 | +1.1, -1.2, +1.3 |
| 06 with 4 and 16 stages | +4.8, +3.0 | -6.1, +0.5 | **-3.0**, +0.9 |

The middle column mixed the rounds evenly, with no share of the stage's own. Where J is three times A and all-to-alls fill the passes, a small job is still 7% too slow. Clusters of under 256 servers lack the first term.

## Failures

| Slowdown, against fine scores | 01 | 03 | 05, `mixtral` | 06 | 08, two jobs | 09, `moe-256` and `moe-512` | 10, two expert jobs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | -0.9 ± 0.4 | -0.8 ± 0.9 | -0.8 ± 1.3 | -1.0 ± 1.2 | -0.5, -1.3 | -1.3, -1.4 | -1.7, -1.9 |
| After | -0.7 ± 0.4 | -0.8 ± 0.9 | -0.1 ± 0.3 | -0.9 ± 0.9 | -0.2, -0.7 | -0.9, -0.9 | -1.7, -1.3 |

- The sends that hold up an all-to-all kept their healthy time, though they cross the same halved NIC. They now slow with it. That is all the gain on teams 09 and 10.
- Where the table of times overrates the healthy step, the difference was taken off every failed step, even one whose path had moved elsewhere. On team 05 the error's correlation with that difference was 0.99. A failed step is now at least its kindest path. That is the gain on the other teams.

**About 1% remains.** Pacing the screen's own worst switch gives the final slowdown to within 0.5% on 18 of 20 wirings, so the screen picks the right switch. We believe that the rest is the all-reduce being held up on the halved NIC, which only the healthy fluid step knows.
Doubling that step's excess would mend the mean on three jobs, but it does not correlate with the error from wiring to wiring, so it would be a fitted factor.

## Outliers

The race re-checks whatever would win at the largest gap seen, so one slow screen costs more than any kernel. We screened the largest gaps of fifteen logs under up to 24 draws.

| Gap in the step | Cause | Now |
| --- | --- | --- |
| Team 01: 10.2, 5.3 and 4.0% | The one drained draw put a ring on a side link. On the first it gave 1.43 times the ideal step, and 23 others gave 1.09 to 1.11. | Within 0.4% |
| Team 04: 6.5% | Six drained draws gave 1.01 to 1.65, alike in both stages. The fine score drew 1.04. | Unchanged |
| Team 04: 2.7% | Scattered draws on side links differ by 15 to 35%. | Unchanged |
| Teams 09 and 10: scattered jobs 23 to 52% | The replays were below the time that the busiest link needs for its bytes. The screen was above it. | The fine stage's fault |
| Team 03: 4.2% | A packed mesh of leaves, with J 17% above A. Not traced. | Unchanged |

A drained step now counts only as far as a second draw confirms it: 2% above that one's step, or a fifth of its delay. The second is routed only if the first is so far above the packed step, and bounds stay sound, as they start from that.
The same cure would make a scattered bound unsound, unless every wiring had both draws.

## Each team's error

The whole step against final scores near the fastest, as root mean square (mean), on 10 to 55 finalists a team. The aim was 2%. The finalists of a team are alike, and were bred against the earlier screen.

| Team | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 0.69 (-0.4) | 0.07 | 0.58 | 0.17 | 0.19 | 1.02 (+1.0) | 0.64 | 0.14 | 0.31 (+0.3) | 0.23 |
| After | 0.69 (-0.4) | 0.08 | 0.58 | 0.16 | 0.20 | 0.35 (+0.3) | 0.64 | 0.14 | 0.18 (+0.1) | 0.26 |
| Resilience after, in hundredths | 0.8 | 0.1 | 0.7 | 0.4 | 0.2 | 0.9 | 1.0 | 0.3 | 0.9 | 0.5 |

Farther from the fastest, the screen was 2 to 5% too fast on teams 01, 03, 04 and 07, with a deviation of 2 to 4%. Nothing here changes that, and it may hide more of a front than any error above.

# Cheaper fine scores, and why they are not halved

## The problem

Fine scores were a third of the main job, and the aim was half of 0.8.0's time. The fixes since had made them dearer instead, above all where [sprayed weights follow the loads](spraying-by-the-loads.md).

**The aim is missed.** A fine score now takes 0.78 of 0.8.0's time, and 0.70 of what it took after those fixes, at `bfa0a82b`. Wide expert groups across stages take 0.60 of 0.8.0's time. Sprayed wirings, at 1.0 to 1.2, have only about won back what they had lost.

## How it was timed

Equal runs differed by half as the machine's load changed, which made early gains look far larger than they were. So the versions that are compared **ran at once on one core.**
Each figure is the mean processor seconds of eight frozen front wirings that were not looked at while tuning. Each set has other wirings. `Wide` is `benchmarks/later/wide-stages.yaml`, on team 10's wirings.

| | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 | Wide | Sum |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First set: 0.8.0 | 0.23 | 0.10 | 0.49 | 0.25 | 0.28 | 0.63 | 0.16 | 0.39 | 1.66 | 1.68 | 2.56 | 8.42 |
| After the fixes | 0.29 | 0.42 | 0.49 | 0.37 | 0.30 | 0.72 | 0.22 | 0.36 | 1.73 | 1.68 | 2.51 | 9.10 |
| With the saved screen | 0.26 | 0.39 | 0.48 | 0.34 | 0.26 | 0.67 | 0.19 | 0.32 | 1.60 | 1.49 | 1.90 | 7.90 |
| And further fixes to failures and tenants | 0.27 | 0.41 | 0.49 | 0.34 | 0.27 | 0.67 | 0.20 | 0.32 | 1.68 | 1.51 | 1.90 | 8.05 |
| And sheaves, and blocks in one pass | 0.25 | 0.21 | 0.50 | 0.24 | 0.27 | 0.66 | 0.17 | 0.33 | 1.67 | 1.42 | 1.74 | 7.44 |
| And hashing, bounds and routing | 0.22 | 0.16 | 0.46 | 0.22 | 0.24 | 0.61 | 0.12 | 0.31 | 1.61 | 1.45 | 1.71 | 7.11 |
| And checks, and kept plans: now | 0.20 | **0.16** | 0.43 | 0.21 | 0.24 | 0.60 | 0.11 | 0.30 | 1.51 | 1.37 | 1.63 | 6.76 |
| Second set: 0.8.0 | 0.27 | 0.22 | 0.71 | 0.42 | 0.28 | 1.15 | 0.16 | 0.43 | 1.05 | 0.74 | 1.58 | 7.02 |
| After the fixes | 0.26 | 0.63 | 0.78 | 0.99 | 0.25 | 1.27 | 0.14 | 0.51 | 1.06 | 0.72 | 1.58 | 8.17 |
| Now | 0.22 | **0.25** | 0.61 | 0.40 | 0.19 | 1.06 | 0.12 | 0.36 | 0.88 | 0.57 | 0.98 | 5.64 |
| Third set: 0.8.0 | 0.28 | 0.17 | 0.46 | 0.26 | 0.28 | 0.78 | 0.41 | 0.34 | 0.88 | 1.26 | 2.39 | 7.50 |
| After the fixes | 0.27 | 0.31 | 0.46 | 0.91 | 0.27 | 0.86 | 0.37 | 0.40 | 0.92 | 1.25 | 2.42 | 8.44 |
| Now | 0.21 | 0.16 | 0.39 | **0.36** | 0.22 | 0.66 | 0.19 | 0.29 | 0.78 | 1.00 | 1.34 | 5.60 |

Figures in bold are worse than 0.8.0's. The changes within one row were not timed apart, except as is said below.

| Three final scores each, s | 01 | 02 | 04 | 06 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.8.0 | 10.1 | 1.4 | 3.0 | 18.8 | 25.4 | 17.5 |
| After the fixes | 10.0 | 4.8 | 6.4 | 18.8 | 24.7 | 17.7 |
| Now | 8.4 | **2.4** | 2.9 | 17.4 | 23.4 | 17.0 |
| The longest run after the fixes, and now | 0.4, 0.4 | 0.9, 0.5 | 0.3, 0.1 | 1.2, 1.1 | 2.9, **3.1** | 1.4, 1.4 |

## What changed

**The saved screen.** A fine score made its screen again, for the other placements' steps and for the worst switch. A screen now names that switch beside each workload's times, the search's ledger keeps those with the design, and the task brings them.
That also serves phases and lists of layouts, whose other layouts were screened again too. A task that brings nothing makes the screen as before.
A task first got its screen as it was asked for. But a promising bound is asked for both stages at once, so in a search of `examples/256.yaml` on four cores only 57% of the fine scores had one. It now gets the screen as it is handed out, and 98% did.
With idle cores the two still run side by side, and the screen is then made twice. The times above are of scores that have their screens.
Scores kept every bit on 132 wirings. On 250 others, a search's screen named the same switches as a plain one. The ledger's blocks and each fine task grow by about 120 bytes a workload, before compression.

**Sheaves.** Each sweep of the balancing listed and weighed its links afresh, at 35 ns a link. The steps are now listed once, and like links are taken as one *sheaf*. The colouring that tells even fabrics already knew which those are.
Sheaves leave 1 to 45 times fewer links, and a step takes 13 ns. With the same sweeps, that took 2 to 10 times less time, and the steps of 40 runs agreed to nine digits.
Small problems used to get sweeps until they cost as much as large ones. The budget is now half a million steps, and a round that has gained nothing by half of its sweeps ends.

| Budget of steps | Team 02, 66 runs: seconds, and the step's mean and root mean square miss in % | Team 04, 99 runs |
| --- | --- | --- |
| 4,000,000, as the reference | 3.14 | 2.77 |
| **500,000** | 1.35, 0.05, 0.17 | 1.63, 0.01, 0.05 |
| 250,000 | 1.25, 0.07, 0.23 | 1.36, 0.00, 0.07 |
| 125,000 | 1.24, 0.07, 0.23 | 1.20, 0.01, 0.07 |

Against the old rule, fine steps of those teams moved by 0.04 to 0.05% as a root mean square, and by 0.13% at most. On the wirings that were tuned on, the most was 0.28%. The excess over the linear programme on 600 small fabrics is unchanged.

**Blocks in one pass.** An all-to-all's blocks were spelled out in a dozen arrays, and one kernel now sorts them into kinds. It keeps every bit, and took 6 to 8% off team 10 and the wide campaign.

**Hashing, bounds and routing.**

- A flow's first link is drawn as it joins its wave, and a plain fabric has a loop with fewer look-ups. Named flows take the same paths as before.
- A run that no replay or failure is held against deals its first seed too, and sets of uneven speeds are dealt. That changes the luck of drained and scattered draws, and not their distribution.
  The mean step of 88 wirings moved by 0.002%, and by -0.1 to 0.1% for one team.
- A step's lower bound is a longest path, where it had run the event loop. That was 1 to 4% of a score.
- A replay's later tries keep the classes of the earlier ones, and too many uses are counted before their table is made.
- The solver drops resources that can no longer fill. Like GPUs of two large servers share their way, twins share a pass for their spray keys, and balancing no longer routes its batches again.

**Checks.** A check of paces reads only columns that a faster transfer uses, since no other load can have grown. With fewer calls for a sketch, that gained 2%.
It adds loads in another order, so a peak can differ in its last bit. That moved three of 144 scores, by up to 0.01%. The healthy fabric and the plans of further draws are now kept.

## What failed, and wrong guesses

- **Fewer runs.** With variance worth a quarter, for draws and for seeds, a score took 29 to 39% less. These are deviations between four sets of draws, on eight wirings each, so each is uncertain by a seventh.

  | Now, and at a quarter | Team 01 | 03 | 06 | 10 |
  | --- | --- | --- | --- | --- |
  | Time | 0.61 | 0.71 | 0.66 | 0.70 |
  | Deviation of the step, % | 0.49, 0.53 | 0.52, 0.51 | 0.48, **0.68** | 0.33, **0.47** |
  | Deviation of resilience, thousandths | 3.2, **4.2** | 3.4, **5.5** | 4.9, 4.8 | 1.2, 1.3 |

  That would bring the time near the aim. But the noise is already about a match's tolerance, and [noise costs matches](where-the-variance-is.md), so it was not kept.
- **One multiplication a hop** in place of each switch's hash (`experiments/cheap_hashes`). We had taken the hash for a third of a hop, but in a wave it is vector code, at 0.3 ns. The gain lay in drawing first links early, which needs no new luck.
- **Each bundle's flows to their end,** with no wave. That was 8% faster than waves on small fabrics, and 35 to 45% slower where GPUs forward, as its cache misses do not overlap.
- **Sorting flow by flow,** with a key for each spot and uses only for new classes (also there). It was as fast on small fabrics, and took 1.7 times as long on team 10.
- **A table of each leaf and node's set** made a hop 2.4 to 6 ns. It would take 300 MB where GPUs forward, and those wirings are the dear ones.
- **A loop for each look-up of a hop,** and each bundle's first set ahead of time: 0 to 8% of hashing.
- **Tighter bounds for the balancing,** by shutting only the limits that stayed above their mean. The gaps fell by up to nine tenths, but seldom closed, so few rounds ended sooner.
- **Mending a replay's rates without divisions or second look-ups:** 3% of a replay.

## What stands in the way

The profile is flat, and its four largest loops are near what their instructions allow. These are shares of a score, before the last row of changes.

| | Teams 01, 03, 05, 06, 08 | 09, 10, wide | 02, 04 | Cost, and its least |
| --- | --- | --- | --- | --- |
| Hashing, and listing the loads | 21% | 23% | 0.5% | 4 to 8 ns a hop, and 15 to 20 where GPUs forward. A hop has about twelve look-ups, and a bare one takes 0.3 to 0.4 ns here. |
| Replays | 19% | 14% | 25% | 6 to 10 ns a read. In the dear ones, four fifths of the reads mend rates. |
| Pacing, with its table | 18% | 17% | 2% | 3 ns for each vector that a check reads |
| Sorting flows | 12% | 10% | 5% | 30 to 50 ns a leg, which is hashed again |
| Balancing | | | 24% | 13 ns a step |

Samples of the hottest machine code showed no needless work. Python and numpy have 22% of a light score, in lines of under 1% each. So halving needs fewer runs or coarser replays, and both cost accuracy.

Two things were not built:

- **Lumping by the traffic.** In a balanced round, 4 to 500 times fewer uses have distinct loads than there are links, where sheaves find 1 to 45. Refining colours for each round might take the balancing to a third.
- **Shorter pieces.** The longest is still a scattered all-to-all on a BCube of team 09, at 3 s. Over half of its routing and hashing is in loops that a worker with idle cores divides among threads. Team 06's closer replays take up to 2 s, and cannot be divided.

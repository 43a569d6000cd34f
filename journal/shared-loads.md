# Routing few loads, and adding up the rest

## The problem

Once most wirings stop at a bound, a screen is mostly its healthy routing. Each job routed every round with all stages sending, again with one stage, again in the mixed phase, and
again for the step's floor. A packed all-to-all was thus routed four times, and team 06 had 19 scattered loads that differ only by luck. On dense wirings one such load takes seconds.

## What each change gains

Milliseconds for a wiring's set-up and its packed and scattered steps, on the same proposals from short searches. Each is the median of three alternate runs, in processor time on
a shared Xeon, where repeats differ by up to 40%. Team 09's 16 include wirings that a search would not pay for. Each row adds to those above.

| | 01 | 03 | 06 | 07 | 08 | 09 | Scores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 5.7 | 15.2 | 15.6 | 22.9 | 19.4 | 1,248 | |
| 1. Exact sums, a floor on demand, many loads a call, and [meetings](held-up-sends.md) | 5.6 | 12.3 | 13.4 | 17.1 | 18.7 | 731 | Meetings change them |
| 2. Scattered rounds shared | 2.8 | 10.9 | 7.2 | 10.7 | 13.2 | 613 | **A change of model** |
| 3. Geometry by rows, dense demands, forwarders' ports | 2.6 | 10.7 | 7.2 | 12.5 | 10.5 | 416 | Last bits |
| 4. Exchanges by target, single uplinks | 2.5 | 9.7 | 7.1 | 9.5 | 10.4 | 418 | Last bits |
| 5. One automorphism for all twin leaves, rows only on a miss | 2.3 | 9.1 | 6.6 | 9.5 | 12.6 | 294 | Last bits |
| The worst run of the last row, and the best of the first | 3.1, 5.4 | 10.4, 13.7 | 8.0, 14.9 | 11.1, 21.9 | 12.8, 19.2 | 306, 1,192 | |

Rows 3 to 5 are within the noise on ordinary campaigns. Side by side, row 4 took 11 to 21% off the scattered routing of teams 03, 07 and 08, and nothing off team 01's.
Row 3 also has the port order that is now worked out once.

1. A mixed phase is the sum of its parts, and a packed all-to-all that of its stages. The sum has the members of a routed load, so switches can fail under it.
   Parts may be folded by other symmetries than their sum. The floor is routed only if the rounds in turn would outlast the step.
   A placement takes one kernel call for its routed loads and one or two for its sums. One call for all placements would route what a bound never needs.
2. See below.
3. The key of two classes' distances is a separable sum. A leaf with demands from an eighth of all leaves gets a row for each. A forwarding GPU's edges are listed once, and one that forwards nothing is skipped.
4. Small groups now go through the same passes as circles, so they can be cut into pieces on any wiring, and a second code path went.
5. Leaves with the same GPUs were swapped pair by pair, up to 64 times, and no such swap moved enough leaves to fold by. Set-up on team 09 fell from about 12 to 5 ms.

## Shared rounds

An earlier prototype routed one *basis* for each kind of message, thinned it for a lone stage with two fitted constants, and added peaks in quadrature.
We changed the traffic instead: in a shuffle, "the next server in the shuffled order" is as fair a partner as the true one. Equal loads then have equal keys, a lone stage is
really routed, sums are made link by link, and the naive twin can check it all. Nothing is fitted, and no workload's score depends on another's.

The scattered step against the mean of three other true shuffles, in percent, as mean and standard deviation, on 31 to 50 frozen wirings of each of 0.5.0's benchmark campaigns:

| | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The true rounds | -1.9, 4.3 | -1.9, 3.2 | -0.8, 2.3 | -0.8, 3.7 | -0.2, 2.0 | +0.5, 2.1 | -0.6, 4.2 | -0.3, 2.1 | -0.1, 0.4 | -0.2, 0.5 |
| One ring | -1.6, 4.2 | -0.7, 3.0 | -0.7, 2.1 | +0.1, 4.4 | +0.2, 2.2 | +1.6, **4.1** | -0.7, 4.3 | +0.4, 2.7 | -0.1, 0.9 | +0.1, 0.8 |
| **Two rings** | -1.6, 4.2 | -0.7, 3.0 | -0.6, 2.1 | -0.2, 4.0 | +0.8, 2.5 | +1.2, 2.7 | -0.7, 4.3 | +0.6, 2.2 | 0.0, 0.7 | -0.1, 0.6 |

With one ring, all rounds of a mixed phase are unlucky on the same links. A second costs about 1 ms where a collective has several rounds, and removes most of that.
On a mesh with one link between two leaves, the mean of eight draws is still up to 9% off.

The objective, in which the scattered step has a tenth of the weight, moved by a median of 0.03%, by 0.4% at the 95th percentile, and by 2.0% at most.
Its gap to the later stages, which have other draws, did not change:

| Gap in percent: rms, median | Before | With meetings | And shared rounds |
| --- | --- | --- | --- |
| `fine`, 232 wirings | 5.4, 1.6 | 5.4, 1.4 | 5.4, 1.5 |
| Of their 254 pairs that are 0.5 to 5% apart, those swapped | 29 | 28 | 29 |
| `final`, 46 wirings | 2.7, 1.5 | 2.8, 1.5 | 2.8, 1.5 |

Its effect on a whole search's front was not measured.

### Wide all-to-alls

The prototype let 32 servers stand for any wider group. On 180 wirings from a search of team 10, whose groups have 128 and 512, that hurts meshes:

| Groups are cut to | Scattered routing, ms | Scattered step: median, 90th percentile, most |
| --- | --- | --- |
| Not at all | 27.7 | |
| **128 servers** | 18.8 | +0.01%, +0.2%, +0.5% |
| 64 | 17.4 | +0.03%, +1.0%, +3.2% |
| 32 | 15.9 | +0.1%, +2.1%, +5.7% |

## What failed

| Idea | Finding |
| --- | --- |
| The scattered expectation in closed form | 7 to 37% off the mean of six shuffles at the 90th percentile, where one shuffle is 3 to 13% off |
| Samples of a load as estimates | Up to 13% of the objective off at the 99th percentile |
| Leaving out packed mixed phases or lone stages | 1 to 31% off at the 90th percentile, with experts |
| Folding packed loads by rotations of servers | At most 1.02 to 1.5 times, since bred wirings have few symmetries |
| Keying plans by which messages swap rails (`experiments/plans_by_swaps`) | All-to-alls on ZCubes of four ports were 1.0 to 2 times as fast, but on those of three, which can win, 1.3 to 1.6 times as slow. Reading 64 to 256 distances a pair misses the cache. |
| Folding planes beside an unlike network | Such wirings had 14% of team 03's routing, and none of team 10's. Not built. |
| A memo for small geometries too, and the floor's rounds as one table | Nothing measurable, and 0.1 ms of 10 on team 06. Not kept. |

The first four are from the earlier prototype.

## The roofline, and what is left

No function has over a quarter of the time on team 09's proposals, or over a seventh on ordinary ones. Spreading comes first. It already uses 512-bit vectors, and its time is
a fifth each in scanning edges and in adding to links' sums, where it waits for the cache. We expect at most 1.3 times from tuning it.
An ordinary wiring's routing takes 1.3 to 2 times its counted work, and building it takes another 2 to 4 ms, of which no step has over a quarter.

The densest textbook builds remain slow. All three placements take 34 s on team 09's ZCube of four ports, and 11 to 16 s on team 10's BCube, in pieces of at most 0.34 and 0.84 s.
Their processes reach 990 and 650 MB, since 137 and 77 loads keep their links' sums. A search drops such wirings on a sample.

# Spraying by the capacity ahead

## The problem

`spray` split traffic by the speeds of the next links alone. Two leaves with two cables to each of 16 spines moved their data in 0.100 s.
With one cable missing at the receiver that took 0.201 s, and with both of the pair missing 0.108 s. Real cable lists lack cables, and switches that weigh their paths would take 0.104 s.

## The rules that were weighed

The screen moves all traffic to one leaf together, on a network whose like switches are merged. So the weights may depend on the target but not on the source,
and only on what all merged switches share. Only the last row was built. The others failed on cases that were worked by hand.

| Weight of a link to w | Fails on |
| --- | --- |
| The lesser of the link and w's cumulative capacity | Three tiers. Each of 32 cores sees the receiver's one cable as enough, so the sender sees no loss. |
| The maximum flow from each source | It needs a flow for each pair, and leaves the cores' shares open, since one pair never fills them. |
| The number of paths of cables | Spines with trunks of 4 and of 1 get 16:1 in place of 4:1. |
| That over w's degree | Two pods. The missing cable lowers the degree too, so it counts as 2/3 and not 1/2, and is still worse than two. |
| The lesser of the link's and w's shares of their sums | It gives 0.106 s, and one wider trunk slows the rest. |
| The paths over w's widest trunk | A trunk that is narrow at both ends counts twice. |
| **The same, but a leaf takes the lesser of its trunk and that** | See below. `simulate/routing/network.py` states it. |

On an intact Clos network the rule is the old one. In two tiers it is the maximum flow between the two leaves.

## What it gives

Half the GPUs send to the other half, on random small Clos networks. A case counts if one missing cable is slower than that cable and another.

| Fabric | Cases | Before | After |
| --- | --- | --- | --- |
| Two tiers | 559 | 40, by up to 75% | 0 |
| Three tiers | 1,126 | 99, by up to 75% | 0 |
| Two tiers that already lack three cables | 559 | 26, by up to 100% | 0 |
| Three tiers that already lack three cables | 1,126 | 60, by up to 75% | **40, by up to 17%** |

The last row's large cases have 16 to 32 trunks and two spines a pod. There the further loss happens to steer other leaves' traffic off a full link, which only weights that follow the traffic could do unasked.

Saved screens of the two benchmark teams that spray:

| Team | Wirings | Unchanged | Over 0.5% faster | Over 0.5% slower | Near the fastest |
| --- | --- | --- | --- | --- | --- |
| 02 | 520 | 482 | 18, by up to 21% | 3, by up to 2.4% | 1 of 203 moved, by 0.1% |
| 04 | 568 | 540 | 8, by up to 3.6% | 7, by up to 62% | 9 of 360 moved, none slower. Resilience rose by up to 0.33. |

That some would be slower was not expected. One that was 19% slower has side links between both its leaves and its spines. A leaf had sent five sixths to its partner, whose one uplink now halves that.
The rest then crosses two links between spines that every leaf shares. No weights that ignore the traffic can know that. Fine and final scores now [follow the loads](spraying-by-the-loads.md), and in the screen both are [an open bug](bugs/spray-s-weights-ignore-the-traffic.md).

## How the stages do it

- **The screen** notes a convoy's hops inward, weighs them outward and then loads them. It keeps no table, so a failure needs nothing new. It carries one moment where hashing carries three.
  A switch's widest trunk now colours it, since merged switches must share that.
- **A failure** changes weights back to the source, so all traffic that crossed the switch is taken off and spread again. Hashed traffic still only goes round.
- **The bound on an upper switch's failure** rests on shares by speed, so it is off under `spray`, and each unlike switch is simulated.
- **The fine stage** keeps the capacity ahead for each row of twins. Its stand-in flows under `ecmp`, and the screen's floor there, stay unweighted.

The naive twin agrees to 5e-11 on 400 wirings, half of them sprayed, under every failure. None of 490 sampled bounds was unsound.

## Cost

Processor time, before and after, run side by side on a busy machine. The first column is `python -m benchmarks.evaluator --every 8`, and the others are 40 and 6 late wirings.

| Team | An evaluation, ms | An exact screen, ms | A fine score, ms |
| --- | --- | --- | --- |
| 02 | 53.5 to 55.1 | 16.2 to 20.5 | 393 to 420 |
| 04 | 27.6 to 32.7 | 41.0 to 43.0 | 1,318 to 1,388 |

On 60 other wirings of team 04, healthy routing and the leaves' failures took as long as before, and the upper switches went from 6 to 17 ms.

That could be won back. Where no leaf passes traffic on and all healthy weights go by speed, the square of the old factor is a bound: one factor for the leaf's choice, and one for the rest of the path.
It needs that fact carried with every routed share, for about 1% of the ten teams' screens, so it was not built.

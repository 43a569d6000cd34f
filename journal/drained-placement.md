# The drained placement

## The problem

Up to 0.5.0 a step was 0.9 packed and 0.1 scattered, and a scattered job moved whole servers. So no score ever saw a rank on another GPU of
its rack. For 9,216 GB300s the search found that, and recommended leaves that take three GPUs from every rack, oversubscribed 13.7:1. With the
first tray out in every eighth rack its mixture of experts slowed by 15%, and a second seed's by 103%. Two searches that were steered with
further workloads answered with 32 and 24 unjoined islands, on which that job then had no route. The textbook designs lost nothing.

Servers of eight showed the same more mildly. With 1% of the servers moved, four of five hashed campaigns' picks had a regret of 0.4% to
3.5%, and with 5% moved up to 10.5%. A warning afterwards would leave no good pick, so the search itself has to see missing hosts.

## Where ranks go

`simulate/workload/drained.py` has the rule, and [the model](../docs/model.md) states it. A job keeps its size, so that steps stay comparable.

**The one hard case is a job that fills its racks and the cluster.** It has to use the missing trays too. The first rule moved each such
tray to the end of the cluster by itself. That ends the job in 23 scale-up domains of one tray, which no real job has, and the emptiest
domain sets how many rings a group has. On a non-blocking 800G fabric of 9,216 GB300s, by the screen:

| Job, on all the GPUs | Trays to the end by themselves | Their racks with them (chosen) |
| --- | --- | --- |
| Llama 405B, `tp` 8, `pp` 8 | +0.2% | 0 |
| Llama 70B, `fsdp` 72 | +2.2% | 0 |
| Llama 70B, `tp` 4 | +20% | 0 |
| DeepSeek-V3, `pp` 4, `ep` 8 | +19% | 0 |
| DeepSeek-V3, `ep` 8 | +240% | 0 |

Those losses are the same on every wiring, and a few busy NICs hide what the fabric does. So the tray moves to the end of its rack, and the
rack to the end of the cluster. Where a host is a whole server the two rules are one. My first three trials lost at most 2.2%, and I nearly
took the simpler rule on them: a deep pipeline hides its last stage's all-reduce.

**With spares at the end of the cluster, groups do straddle**, and the job is planned afresh, with its own rings and its own program. On the
same fabric, jobs of 8,064 and 8,192 GPUs lose up to 0.7% (four pipelined Llamas), 2.1% and 4.5% (two sharded ones), and 0.1% to 37% by the draw
(DeepSeek-V3, `pp` 4, `ep` 8, whose stages then begin in mid-rack). That is what a scheduler that only skips hosts would cost. A job can
also gain 0.3% from better rings, which is why a drained step never counts as faster than the packed one. Tensor groups never straddle,
since no scheduler would allow it and the model has no such traffic.

## Which trays are out

I first drew trays uniformly. It failed the very check that it was built for. A tray in mid-rack shifts half of the ranks, and the search
bought just enough uplinks for that. The best 300 wirings of two searches of 3,000 were ranked by training cost under six draws of each kind.
`validation.attack.trays` then renumbered the winners' cables, by the screen:

| Missing trays are | Seed | Fabric | First of every 8th rack | Any of every 4th | Any of every rack |
| --- | --- | --- | --- | --- | --- |
| Any | 1 | $30.33M | +2.3% | +4.4% | +21% |
| Any | 2 | $30.48M | +0.6% | +0.4% | +16% |
| A rack's first (chosen) | 1 | $33.44M | 0 | +0.1% | +0.9% |
| A rack's first (chosen) | 2 | $31.50M | 0 | 0 | +0.9% |

The runners-up of seed 1 lost 3.1% and 5.6% in the first pattern. If trays do fail uniformly, the safer picks train 0.5% and 0.15% dearer.
That is a small premium against a loss that grows so steeply with a few more trays.

Other sizes then showed a second gap. Eight racks had one tray out, so no draw shifted a rack by two trays. Their pick, whose leaves take
runs of 26 neighbouring GPUs, lost nothing to one tray and 9.5% to two in one rack. Now at least two racks lose a tray in every draw, and one
of them loses two. The next pick cost 0.8% more, and lost nothing to any pattern. So a small cluster of racks has three trays out, which is more than 1%.

## The screen's one draw

A search breeds towards whatever its draw forgives. The screen's draw is stratified: one host in each of so many equal stretches, at
golden-ratio offsets. Later stages use uniform draws. The table has the drained step's distance from
the mean of twelve uniform draws, in percent, over 24 wirings within 15% of the fastest of a search of 300 to 600, half of them from its front.

| Campaign | Mean slowdown | The screen's draw: mean, rms | One uniform draw: rms | Screen against fine, rms: packed, drained, drained with a packed job's loads |
| --- | --- | --- | --- | --- |
| `256` | 0.3 | +0.03, 0.62 | 0.65 | 0.6, 1.3, 0.8 |
| `384-pipelines` | 1.0 | +0.49, 0.98 | 1.76 | 0.4, 0.4, 0.4 |
| `512-experts` | 0.4 | -0.34, 0.81 | 1.41 | 0.9, 0.6, 0.6 |
| `1016-tenants` | 0.0 | +0.04, 0.17 | 0.18 | 0.1, 0.3, 0.3 |
| `1k` | 0.1 | -0.01, 0.30 | 0.38 | 0.5, 0.7, 0.5 |
| `1152-racks` | 1.1 | +0.05, 0.17 | 0.41 | 0.0, 2.7, 2.4 |
| Team 01 | 0.1 | -0.01, 0.04 | 0.20 | 2.6, 4.6, 4.1 |
| Team 02 | 0.2 | -0.07, 0.17 | 0.17 | 0.2, 0.8, 0.8 |
| Team 03 | 0.9 | -0.14, 0.35 | 0.44 | 0.7, 2.4, 2.5 |
| Team 04 | 0.3 | -0.02, 0.16 | 0.19 | 0.4, 0.5, 0.5 |
| Team 05 | 0.4 | +0.01, 0.03 | 0.07 | 0.3, 0.6, 0.4 |
| Team 08 | 0.3 | +0.04, 0.06 | 0.10 | 0.6, 0.7, 0.6 |

It is never further off than a uniform draw, and has no common sign. A cluster of under 150 hosts has one out, and stratifying gains little there.

The last column holds the screen against the fine stage on the same draw, on twelve of those wirings. A drained job is screened as a
scattered one is, with its first stage standing for the others. I expected a packed job's loads, with every stage routed alone, to be much
nearer, since few ranks move. They gain little and make a screen about 5% dearer again, so they were not kept. The screen is further off on drained jobs
than on packed ones either way.

## No route under any draw

One draw cannot show that every draw has its routes. So a wiring is also refused if two GPUs that have the same place in their hosts share no
island of switches: any host must be able to stand in for any other. A rail for each GPU of a tray or a server still passes without a spine.
The rule is not quite sufficient, since a GPU may touch several islands and straddling makes new rings. So later stages check their own draws.

Of 600 random small cases, 57 had unjoined GPUs and yet routes for the packed and the scattered job. My first rule and draw refused 41, and 25
of those were needless: a tensor or expert group filled the server, so a spare would replace it whole and no rank could change rails. Now
the screen's draw refuses 14 and the rule one more, which 30 further draws do not strand. Nor do they strand any of the 42 that pass.

## The limit on oversubscription

It is checked on the built wiring, before its key and bill. A leaf with no link to a switch has no finite ratio. It counts as 1 if it joins
every server, as a rail of a rail-only fabric does. Otherwise a wiring could meet any limit by having no uplinks at all.

I expected to have to teach the genome space about it, but refusals are cheap. In searches of 1,500, with two seeds each:

| Campaign, limit | Refused for it | Core-seconds | Least training cost within the limit | The same in a search with no limit |
| --- | --- | --- | --- | --- |
| `1k`, 3 | 568, 623 | 10, 11 | 281.74, 281.50 | 281.74, 281.52, in 11 s each |
| `1k`, 1 | 2,531, 2,262 | 12, 13 | 281.50, 281.50 | 282.52, 282.56 |
| 9,216 GB300s, 3 | 886, 908 | 82, 99 | 1,934.3, 1,933.0 | 1,946.1, 1,942.8, in 73 and 84 s |

Refused wirings breed as near misses, as those over a cost do. Without that the results were the same within the seeds' spread.

## What it gives

The picks of whole searches, and what the patterns of `validation.attack.trays` cost their worst workload in the fine stage. The first row
is by the screen. "Others" is the worst of a middle tray of every 8th rack, two trays of every 16th, one rack's first, and any of every 4th.

| Campaign, evaluations | Pick | First of every 8th rack | Others | Any of every rack (5.6% out) |
| --- | --- | --- | --- | --- |
| 9,216 GB300s, 0.5.0's pick | $30.00M, 13.7:1 | +22% | +21% | +51% |
| The same, 3,000, seed 1, on three nodes | $30.86M, 6.1:1 | +0.3% | +0.3% | +2.8% |
| Seed 2 | $31.02M, 5.3:1 | +0.2% | +0.2% | +1.1% |
| Seed 1 with `max_oversubscription: 3` | $31.26M, 3:1 | +0.4% | +0.4% | +3.4% |
| Seeds 1 and 2 through `run` (\*) | $30.93M, $30.42M | +0.3%, +0.3% | +0.3%, +0.3% | +2.6%, +2.4% |
| 4,608 GB300s, DeepSeek-V3, hashed, 2,000 (\*) | $17.67M, 6:1 | +1.4% | +1.4% | +2.5% |
| 2,304 GB300s, Llama 70B, 2,000 (\*) | $5.94M, 13.7:1 | 0 | +0.1% | +0.4% |
| 1,152 GB200s, Qwen3, 2,000 (\*) | $3.56M, 14:1 | 0 | 0 | 0 |
| 576 GB300s, DeepSeek-V3, 2,000 | $2.15M, 32:1 | 0 | 0 | 0 |
| 5,184 GB300s, DeepSeek-V3 with `ep: 128`, 1,500 (†) | $20.08M, 6.75:1 | **+2.4%** | **+2.9%** | **+9.2%** |
| 2,304 GB300s, Qwen3; 1,440, Llama 70B, hashed, no spares; 3,456, six sharded tenants; 1,500 each (†) | | 0 | 0 | 0 |

(†) Tried later, on sizes and jobs that the rule was not made on. The first is a miss. The screen gives that wiring +0.3%, +0.3% and +3.5% on the same
cable lists, so the search did not see the loss. The final stage does: the pick comes with a drained step 1.4% longer, and still trains 1.6% cheaper than the best textbook design.
The cause is [in the screen's staggering](bugs/screen-underrates-missing-trays.md), and not in the draw.

(\*) Before one rack lost two trays. Both sets of islands are refused. A pick can still be heavily oversubscribed, where its stated jobs do
not need more. It is then no fabric for other jobs, which is why the ratio stands beside it and has a limit.

## What it costs, and the ten teams

The time is for building and screening the same 20 to 194 wirings of a short search, with `drained_share` 0 and by default, in fresh processes,
alternately, three times. The machine was busy, and single pairs ranged from 0.82 to 1.22 times. The medians rise by 5% on average. A drained job has as many loads as
a scattered one, but most of its servers are still alike, so they fold. On the GB300 campaign it is 60 and 62 ms.

The picks are from **short searches**: 1,000 screens with the weight and 1,000 without, on one seed. The best eight of each were re-checked, and the
least training cost taken under each weight. A pick is given with its oversubscription and what the drained placement adds to its step.

| Team | Screen, ms: without, with | Pick without | Pick with | The first trains dearer by |
| --- | --- | --- | --- | --- |
| 01 | 22.9, 25.1 | $68.77M, 1.3:1, +0.0% | The same |  |
| 02 | 22.1, 23.8 | $55.06M, 3.0:1, +0.2% | The same |  |
| 03 | 41.3, 42.5 | $79.11M, 1.8:1, +0.9% | The same |  |
| 04 | 40.9, 44.1 | $69.90M, 1.8:1, +0.5% | $72.21M, 1.5:1, +0.2% | 0.07% |
| 05 | 30.2, 32.4 | $71.06M, 1.1:1, +0.5% | The same |  |
| 06 | 52.4, 47.5 | $68.39M, 1.2:1, +0.1% | The same |  |
| 07 | 31.1, 30.7 | $68.90M, 2.8:1, +0.0% | The same |  |
| 08 | 54.7, 61.0 | $76.10M, 1.2:1, +0.6% | $70.14M, 1.1:1, +0.0% | 0.19% |
| 09 | 225.8, 229.3 | Not known | | |
| 10 | 230.7, 243.1 | Not known | | |

Teams 09 and 10 did not finish their two searches of 400 in ten minutes of one core. Where I looked, they were failing the leaves of a dear wiring, in the search without the
weight. The other picks hardly move: their leaves are oversubscribed by 3:1 at most, and so short a search may not yet have found the wirings
that fit one placement. Whole searches of the ten were not run.

## The stratified draw was lucky

Late in a search of team 01, some wirings near the fastest were several percent slower in the fine stage than in the screen. One has its leaves in rings, and loses 0.5% under the screen's draw and 3.6 to 8.9% under each of sixteen uniform ones.
So it was no bad luck of one draw. With one host in each of twenty equal stretches, no two missing hosts were under 39 apart or over 142. A uniform draw nearly always has two within a few servers, and a ring then skips further.

The screen's draw now has the expected gaps of a uniform one. The k-th shortest of n gaps on a circle is 1/n + 1/(n - 1) + ... over k terms, times the mean gap. They come in golden-ratio order.
The table has the drained step's distance from the mean of twelve uniform draws, in percent, as root mean square and the luckiest. The wirings are near the fastest, and were bred against the old draw.

| Wirings | Stratified | Expected gaps | One uniform draw |
| --- | --- | --- | --- |
| Team 01, 280 from a search of 12,000 | 0.39, -5.9 | 0.12, -0.5 | 0.26 |
| Team 01, 114 from its kept front | 0.27, -1.5 | 0.21, -1.5 | 0.37 |
| Team 03, 240 | 0.08, -1.1 | 0.08, -0.6 | 0.11 |
| Team 04, over 300 | 0.12, -0.4 | 0.15, -0.7 | 0.17 |
| Team 06, about 130 | 0.12, -0.6 | 0.22, -0.7 | 0.22 |
| Team 08, 99 | 0.05, -0.1 | 0.13, -0.3 | 0.20 |

It costs nothing, where sixteen draws would cost 13 ms a screen. It is a little kind on average, by up to 0.15%, since a step is convex in the gaps.
It still misses what only one draw in five has, such as two neighbouring hosts: that is the -1.5.

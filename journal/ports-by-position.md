# Pairing a NIC's ports by position

## The problem

0.5.0 paired two GPUs' ports in whichever way was shortest. On ZCube that joins a GPU's first port to its peer's second,
over one direct link, and ZCube then equalled HPN for 18% less. A public report of collapsed bandwidth, between two hosts that listed their ports
in different orders, sent us to NCCL's source (2.32.7, read and not run):

| Fact | Where, under `src/transport/net_ib/` |
| --- | --- |
| Queue pair q is on port q mod n, at both ends | `connect.cc`:739 and 1260 |
| The ports share a message evenly. Only `NCCL_IB_EVENT_BASED_LB=1` weighs them by speed. | `common.h`:412, `common.cc`:26 |
| A dead port's queue pairs pass to the next live port, not to all that are left | `ncclIbResiliencyReplaceQps` in `p2p_resiliency.cc` |

A count of hops on the exported cable list gave the mean load on ZCube's links, which no routing can beat. Both stages now meet it:

| ZCube over HPN, on the fabric | Least, by that count | 0.5.0 | Now |
| --- | --- | --- | --- |
| All-to-all, 256 GPUs | 1.48 | 1.00 | 1.484 (7.72 ms) |
| All-to-all, 1,024 | 1.73 | 1.00 | 1.732 |
| Ring, 256 | 1.50 | 1.00 | 1.498 (96.5 ms) |
| Ring, 1,024 | 1.25 | 1.00 | 1.246 |

HPN's longer paths add a little latency, which is why the rings are just under. On H100s a step that is only that ring grows by 1.39 and 1.17,
since HPN then [waits for NVLink](reducing-at-once.md).

## Where positions come from

| Option | Verdict |
| --- | --- |
| A gene, or a label on each link | Changes every key |
| The order of the canonical rows, by leaf | Free, but it [crossed the planes](bugs/export-crosses-the-planes.md) of some searched wirings |
| **The exports' colouring of planes and leaves** | Keys stay, and what is cabled is what was scored |

That colouring was sets and queues in Python, over every GPU. It is now a compiled loop over classes of servers, which both stages and the exports call.
At 16,384 GPUs it takes 0.25 ms. With the checks below, pairing by position adds about 0.8 ms to a screen of a wiring with several ports.

**A wrong guess.** We took planes and leaves to be enough. Two planes that meet in a core are one plane to that rule, and the canonical labelling then chooses
which of two twin leaves is first. On regular wirings it happened to choose alike. With 0.1% of the links between switches missing, 43% of the leaves in half the pods of a 4,096-GPU
fabric changed places, and their traffic would have gone through the core. So ports are also sorted by *wing*: what is joined without the top tiers. A wing counts only if it parts
every GPU's leaves with no more colours than the leaves need, since wings that straddle would otherwise give one leaf two positions.
Under `best` exports know no wings, so stored campaigns keep their port numbers.

Where nothing orders two leaves, the labelling still does, and its hashes include the speeds. So doubling every speed moved three of twelve irregular wirings' steps by up to 2%,
and the test of that law states `best`. The score is still that of the exported cabling.

**Missing cables.** If a GPU's ports closed up behind a dead link, one of four planes down would shift the other three, and the stress test would find one pair in four.
So a GPU with fewer cables than others keeps each in its leaf's usual position.

## Which GPUs reach which

All of connectivity rests on "two GPUs have a route if they share an island". By position that is false twice over.

| Option | Verdict |
| --- | --- |
| A copy of the switches for each position | Exact, but one failure is then several cut vertices, which none of the linear-time passes can follow |
| Refuse only if some message of some job meets a broken pair | Keeps rails on one port beside a tree on the other, for jobs that stay on their rails. But rails alone are cheaper for those. Routing would need to tell "never joined" from "failed". |
| **Refuse a wiring in which two GPUs share an island and some position does not meet** | One linear pass, and the old rule is then exact while every switch is up. It refused 0 to 4% of the wirings in the pools below. |

A failure can still part two GPUs only by position: a leaf that is first on one and second on the other, or a switch that splits their island. Those few
switches are tried one by one. At first that was done only if they lost no server anyway, which [counted too few](bugs/too-few-servers-lost-by-position.md).
Where no position is left and nothing is refused, the ports pair freely: for GPUs that lack cables, as NCCL's wrapping round nearly does, and under `nic_failover: server`, which is not stock.
GPUs that forward choose ports by their own routes, and keep `best`. The check for deadlock covers all shortest paths between leaves, so it is unchanged.

## Short cuts

Merged switches and classes of servers are safe: leaves are never merged, and a plan's key has its ports in order. Automorphisms are not. Exchanging one pair of twin leaves keeps the
graph and breaks the positions. So a leaf's colour now has its ports' positions. That alone would lose the folding of like planes, so one more
candidate shifts every GPU's ports at once. Only a cyclic shift will do, because failover goes to the next port.

The naive twin agreed on 1,000 of 1,000 wirings within 8e-11, of which 615 paired by position. With no folding, merging or bound, the screen gave the same within 1e-12 on 2,000 of two searches' own candidates, one of them with two-port and four-port NICs. No bound was wrong, of 26,154 on 600 wirings.

## A vendor's ports

The first version listed every GPU whose order differed from the commonest. On two leaves a rack under shared spines that is wrong for whole racks, since the canonical order
names twins as it pleases. Now each set of GPUs with the same leaves keeps its own commonest order, if the wiring with positions as labels then has the same key as ours.

## What it does to the ten teams

These are short searches, of the screen alone: a minute each under the old rules and the new, which saved 170 to 2,300 wirings. Their 40 best and 60 others made one pool a team, which was
screened under each rule (`python -m experiments.stock_nccl.picks`). The pick is the least cost of training at 35,000 a GPU. A cell has the new pick's price over the old one's, and how much more training would cost on the old.

| Team | Old pick | By position alone | With [two flows, and reducing at once](reducing-at-once.md) too | Time to screen the pool, by position alone |
| --- | --- | --- | --- | --- |
| 01 | 71.6M | +2.9%, 31% | -6.3%, 17% | 3.6 times |
| 02 | 55.1M | Same | Same | 1.06 |
| 03 | 76.1M | Same | Same | 1.02 |
| 04 | 77.8M | Same | -3.7%, 0.0% | 0.99 |
| 05 | 71.4M | -0.8%, 8.6% | -0.8%, 4.2% | 4.7 |
| 06 | 76.8M | Same | Same | 1.09 |
| 07 | 57.6M | Same | Same | 1.13 |
| 08 | 71.5M | +18.5%, 17% | +8.2%, 10% | 1.5 |
| 09 | 135.9M | Same | Same | 1.10 |
| 10 | 102.5M | Same | Same | 0.76 |

Three teams would have bought a wiring that stock NCCL runs much more slowly. Team 01's was a relative of ZCube, with rails. Its pool holds many such, whose leaves now carry transit, so each leaf's failure is rerouted in full: 40 ms became 150, and at worst 56 became 1,050.
The median wiring of that pool takes 1.13 times as long. A search does not stay among those. Under all the new rules it saved 1.36 to 1.62 times as many wirings in its minute on six teams, and as many on the other four.
Those were single runs on shared cores. A re-check takes 1.00 to 1.04 times as long, on four teams' six best wirings.

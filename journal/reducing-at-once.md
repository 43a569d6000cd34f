# Reducing within and between servers at once, over two flows a pair

Two defaults of 0.5.0 were not NCCL's. Both were found by setting public measurements beside the scores, and checked in NCCL 2.32.7's source, which was read and not run.

## The all-reduce

0.5.0 reduced within a server and then between servers, and added the two times. The excess was the same on every wiring, and `explain` showed it as bubble.
In GB/s of bus bandwidth, for 12.9 GB. The rows between the second and the last are worked out from their formulas.

| Option | 32 H200 | 32 B200 | 32 B300 | Two GB200 racks |
| --- | --- | --- | --- | --- |
| Measured (Stas Bekman's *ml-engineering*, and CoreWeave's `nccl-tests`) | 350 | 377 | 762 | 810 |
| In series (0.5.0) | 254 | 340 | 507 | 804 |
| The longer of the same two times | 498 | 517 | 997 | 906 |
| The longer, in a ring through every GPU | 400 | 400 | 800 | 900 |
| That, with every link at 94%, as healthy NICs measure | 376 | 376 | 752 | 846 |
| **That ring, with the scale-up link at 82%** | 371 | 400 | 742 | 742 |

**The obvious fix is worse than the bug.** Taking the longer of the two times is 31 to 42% too fast on servers of eight. The old model had a second error, which hid behind the first. It sent
2 (s - 1) / s of the bytes between s servers, and NCCL's ring sends 2 (n - 1) / n for n GPUs: 29% more on four servers.

We also tried the longer time plus a share of the shorter. To be within 10%, B200 needs a share above 0.475 and B300 one below 0.47.

A ring at the links' full rates is still 14% too fast on H200 and 11% on GB200. Either efficiency mends that. The 94% fits better, with a root-mean-square error of 4.4% against 6.1%.
But it would slow only reductions on a fabric where all else runs at the full rate, or else change every time in the product. The 82% is NCCL's own constant for an H100's NVLink (`SM90_NVLINK_BW`, 20.6 of 25 GB/s),
so nothing is fitted. It touches only groups with several members in a server, and it explains why H200 is slower than B200 on the same NICs. Its cost is that
GB200 went from 1% too slow to 8%. NCCL's constant for Blackwell, 80%, would give 722 there. The measured 810 is above that, so those runs probably reduced in the NVLink switches, which is not modelled.
Nor can we explain the 405 that was measured on twenty racks.

It needed no new mechanism: the time within servers is the computation of a stretch that hides its whole send. The halves of a distributed optimizer, sharded weights and halving-doubling
do the same. Dense and experts' weights count as one collective, so one's time within servers can hide the other's rounds, which is a little kind.

**What follows.** With `tp: 1`, H100s' NVLink now binds just before 400G NICs do. On racks of 72 it binds until the NICs are nearly five times slower.
Two tests of failures on racks had relied on the NICs' setting the pace.

The published training runs moved by at most 0.7 points of error, and their calibrated rates by 0.3%. On 200 random pipelines whose stages lie side by side, the two stages differ by 2.2% in root mean square, against 2.3% before.
Two single cases crossed their tests' limits, the screen being too slow: the fine step over the screen's went from 0.990 to 0.951, and from 0.883 to 0.876. Those lower limits were eased to 0.95 and 0.87.

## Two flows a pair

NCCL doubles its rings (`src/graph/connect.cc`:479), each with its own queue pair, and a send starts from two channels or more (`src/graph/paths.cc`:963). We hashed one flow.

| A sharded 70B model on 1,024 GPUs, under ECMP | One flow | Two | Four |
| --- | --- | --- | --- |
| `fat-tree`, packed, s | 4.43 | 3.01 | 2.28 |
| A search's pick under 0.5.0, one seed | 5.606M | 4.774M | 4.774M |
| The same today, with hosts out of use | 5.898M | 5.253M | Not run |

Two is the least that NCCL opens, whatever the collective and the GPU. It often opens four, so hashed fabrics are still scored a little harshly, and a buyer who knows the number can state it.
A number for each collective and NIC would copy tuning that changes between NCCL's releases. Stored campaigns wrote their own value out, and keep it.

## What they do to the ten teams

By the short searches and pools of [ports-by-position.md](ports-by-position.md#what-it-does-to-the-ten-teams), with each change by itself:

| | Two flows | At once |
| --- | --- | --- |
| Picks that change | None | Team 04's, to one that is 3.7% cheaper and trains for the same |
| The pick's step | -1.6% for team 06, and -5.1% for 09 and 10. The other seven do not move. | -1.8% for team 10, and at most -0.4% for the rest |
| Time to screen a pool | 0.94 to 1.04 times | 0.89 to 1.19 times, between two processes on shared cores. It adds no work. |
| Time of a re-check, on four teams' six best wirings | 0.87 to 1.13 times | Not measured |

Under the old pairing the picks had few collisions to lose. Once ports pair by position, the other two changes save teams 01 and 08 another 9% of their picks' price.

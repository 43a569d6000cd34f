# Flapping links, and dead ones simulated for finalists

## The problem

A buyer faked flaps with `link_per_year: 4`, and so charged each an hour of slow running or a restart. A dead link cost a fixed share of the worst switch's slowdown, which the buyer did not believe either.

## What NCCL does

Read in NCCL 2.32.7's source and guide:

| Fact | Where |
| --- | --- |
| A queue pair retries every 4.096 µs x 2^20, or 4.3 s, seven times: 30 s in all. Earlier releases had 2^14 and 2^18. | `net_ib/connect.cc`, `env.rst` |
| A port's going down is logged as a non-fatal event, and nothing else happens. | `net_ib/common.cc` |
| Failover begins only on a failed completion, so after those 30 s. | `net_ib/p2p_resiliency.cc` |
| A failed port is not used again, unless `NCCL_IB_RESILIENCY_PORT_RECOVERY` is set. | `net_ib/p2p_resiliency_recovery.cc` |

We had expected a second port to hide a short flap. It does not, and it doubles the links that can flap. A flap of 10 ms costs 4.3 s, and one of 10 s costs 12.9 s.

These are our assumptions, and none was measured:

- The job has something in flight on the link. A flap much shorter than a step may fall in a quiet moment.
- The switches route round a flapping trunk at once, and some message's last packet is lost, which costs one retry.
- The NIC has no quicker retransmission of its own. If it has, state a smaller `retry_s`.
- All flaps are equally long, so the loss jumps at the timeout.

## The fixed shares were far off

One dead link's slowdown over the worst switch's, as means of 24 links on four finalists of each team. The fixed shares were 0.4 and 0.05.

| Team | A GPU's link | A trunk |
| --- | --- | --- |
| 01 | 0.59 to 0.77 | 0.00 |
| 02 | 0.02 to 0.38 | 0.00 to 0.12 |
| 03 | 0.42 to 0.71 | 0.00 |
| 04, 05 | 0.25 to 0.31 | 0.00 to 0.01 |
| 06 | 0.76 to 0.91 | 0.00 |
| 07 | All are fatal | 0.01 to 0.24 |
| 08 | 0.15 | 0.00 to 0.04 |
| 09, 10 | 0 to 0.84 | 0.00 to 0.01 |

A ring is as slow as its slowest GPU, so one link often costs nearly what its whole leaf does. The stage that it lies in matters up to twentyfold.

## How many links

| Option | Verdict |
| --- | --- |
| Runs of the final stage | Not tried. A run's error of 0.1% or more exceeds most trunks' effect. |
| A link down in every stage at once, read lane by lane | One routing, but sends join two lanes, and two dead links can part two GPUs. |
| Screens of four links to GPUs and two trunks, evenly spaced (chosen) | Every wiring loses links of the same GPUs, so their luck cancels in a ranking. |

`python -m validation.one_link` held that against 48 links of each kind, on 60 finalists. The largest miss was 2.3 points of a 26% slowdown for a GPU's link, and 1.1 points of 3.9% for a trunk. At the default rates those are about 0.1% of training time. The misses have one sign within a team.

| Teams | Added to a final score, on busy cores | Counted work of those final scores |
| --- | --- | --- |
| 01 to 08 | 21 to 72 ms, and 170 and 190 ms on two of 48 | 1.3 to 15 s |
| 09 | 110 to 400 ms | 16 to 28 s |
| 10 | 150 to 570 ms | 18 to 21 s |

That is 0.3 to 3%, in one piece at the score's end. The final scores are of an earlier simulator, and today's are cheaper.
It is done whatever `failures` says, so that a new quote with other rates reuses every score.

## The race

Only finalists have these figures. Had the race compared them with others' fixed shares, every wiring near the pick would have seemed to beat it. So it compares shares with shares.

That can miss the best wiring. With failover on, we simulated the links of up to 168 re-checked wirings within 1% of the best, for eight teams. For seven the first by shares stayed first. For team 03 it lost 0.56% more than its estimate, and the eighth then beat it by 0.6%.
So a finalist now counts as worse in the race by whatever it loses beyond its estimate and 0.25%. The other seven leaders lost at most 0.14% more.
A wiring that loses far less than its shares [once went unseen](bugs/harmless-links-go-unseen.md), so any that would win with harmless links is now a finalist.

# Where the whole job's time goes

## 1. The question for 1,000 cores, before any speed work on 0.8.0

The model, the pricing and the choice of re-checks have all changed since the [last run at this size](whole-job-with-bounds.md), and no campaign has had its whole budget since.
One machine gives the work, in over an hour. It cannot say what a thousand cores wait for, which decides whether to make the work smaller or to change how it is handed out.
So: **how long does the job take, how much of that is work, and what do the workers wait for in the rest? What changes if the leader loses power?**
That takes two runs on 125 workers and five nodes of 8 cores, with two seeds, and one of `examples/16k.yaml` alone. Their logs are kept, to replay policies on and to judge fronts by.

There was one run, of `9b3d7739` with the new measurements, with seed 401, TLS and 100 uneven reads a second. It was so far from the goal that the other two would have shown nothing more, and the cluster was given back.
All ten logs passed their audits.

| | Measured | The limit, and how it was counted |
| --- | --- | --- |
| The slowest of the ten | **Over 330 s:** teams 03, 04 and 09 were cancelled then | 224 s for this work on 1,000 cores. About 10 s for the work that is needed: a million wirings at the roofline of 4 ms (09 and 10: 12 ms) are 5,600 core-seconds, 20,000 fine scores at their floors of 0.02 to 0.37 s are 2,000, and 250 finals at 5 s are 1,300. Those floors are estimates. |
| Core-seconds | 224,000 | 8,900 by the same count. The budget is 44,000. |
| Workers' last screen: half, 90%, all | 328, 331, 335 s | |
| Their last fine score | 318, 323, 326 s | |
| Their last final score, piece or order | 320, 329, 333 s | |
| Campaigns' last new wiring: half, nine, all | 59 s, 120 s, over 330 s | |
| Campaigns done: half, seven | 239 s, 327 s | |
| A read: typical, slowest 1% | 35 ms, 206 ms | A round trip is 1 ms. |

Tasks are dealt to all workers, so all finish together, and there is no tail of machines. The tail is one of campaigns.

| Workers' cores, of 1,000 | Up to the 90% (331 s) | To 30 s | 30 to 210 s | After 240 s |
| --- | --- | --- | --- | --- |
| Building, keying and pricing | **280** | 263 | 413 | 71 |
| Screens and bounds | 257 | 487 | 328 | 68 |
| Fine and final scores, and orders | 127 | 6 | 175 | 54 |
| Proposing | 14 | 83 | 12 | 1 |
| Sending: agents, tunnels and the kernel's network code | 21 | 39 | 24 | 14 |
| Disk | 0 | 0 | 0 | 0 |
| Taken by the machines' hosts | 20 | 36 | 19 | 18 |
| Waiting for a breeder to have tasks | **277** | 23 | 2 | **801** |
| Waiting for a breeder's answer, a claim, a turn or the start | 7 | 41 | 3 | 4 |

The nodes used 18 of their 40 cores: servers 5.5, breeders 4.4, tunnels and the kernel 4.2, etcd 2.5 and supervisors 1.5. Their hosts took 4 more. Each disk was busy a quarter of the time.
They sent 70 MB a second even when almost nothing was being saved, mostly fronts to the readers.

| Team | Last new wiring, s | Done, s | Screens and bounds, core-s | Dropped | Fine (count) | Final (count) | Exact screens |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 01 | 37 | 213 | 2,104 | 60 | 644 (2,023) | 900 (37) | 21,800 |
| 02 | 33 | 239 | 2,377 | 43 | 217 (794) | 49 (19) | 25,800 |
| 03 | 43 | | 3,979 | 128 | 2,371 (3,698) | 713 (24) | 29,100 |
| 04 | 42 | | 6,862 | 212 | 602 (633) | 62 (16) | 36,700 |
| 05 | 60 | 124 | 4,268 | 257 | 786 (1,498) | 826 (28) | 16,300 |
| 06 | 59 | 206 | 4,370 | 109 | 1,369 (2,336) | 1,620 (25) | 15,200 |
| 07 | 120 | 239 | 13,327 | 650 | 1,459 (2,775) | 197 (20) | 20,500 |
| 08 | 62 | 80 | 4,879 | 171 | 1,342 (1,782) | 231 (22) | 12,800 |
| 09 | | | **85,114** | **30,670** | 9,360 (1,141) | 1,327 (21) | 20,100 |
| 10 | 109 | 327 | 17,467 | 1,793 | 15,021 (2,596) | 1,655 (32) | 27,100 |

**Why the last ones were last.** Neither a slow machine nor a fault. A fixed loop took 0.09 to 0.26 s on the workers, and the last ones to finish were of usual speed.

- **More work, from our own pricing.** Team 09 took over half of all the work, nearly all in the solver. We had timed it on one quote, at 11 ms, and on no late search with many parts on offer. It is paid before a wiring can be put off, and is not counted as work.
- **Waiting for each other.** The race asked for exact screens of bounds a few hundred at a time, up to 29,000 of them, and each round waited for the last. It had been tried only on budgets of 20,000.

We had expected about 130,000 core-seconds, since the race had cut the re-checks by half. Both faults were new, and both would have shown in one whole search of teams 04 and 09.
The service was not the limit: with ten searches at 22,700 results a second, 4% of the evaluators waited for it.

## 2. The question for 1,000 cores, after the first cures

Plain quotes are now priced with no solver, the race counts a bound as its best screen and plans beside the breeder, finals are in short pieces, and one surrogate serves up to 48 copies.
Each was measured by replays. **How long does the job take now, and what do the workers wait for? Can one search use the cluster? What does the leader's loss of power cost?**
32 cores can feed one search only 5,200 results a second, so the second needs this size too.

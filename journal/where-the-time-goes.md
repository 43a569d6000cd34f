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

There was one run, of `70880406`, with seed 402 and the same reads. All ten logs passed their audits. **These machines were worse:** the fixed loop took 36% longer at the median, and one node lost 55% of its cores to its host throughout.

| | Measured | The limit |
| --- | --- | --- |
| The slowest of the ten | **Over 130 s:** team 10 was cancelled then, with one order out. Nine were done by 112 s. | 82 s for this work, and about 10 for what is needed, as above |
| Core-seconds | 82,300, or about 60,000 at the first run's speed | |
| Workers' last screen: half, 90%, all | 102, 104, 128 s | |
| Their last fine score | 106, 108, 133 s | |
| Their last final score, piece or order | 124, 129, 133 s | |
| Campaigns' last new wiring: half, nine, all | 52, 91, 107 s | |
| Campaigns done: half, nine | 71, 112 s | |
| A read: typical, slowest 1% | 77 ms, 1.6 s | |

| Workers' cores, of 1,000 | Up to the 90% (129 s) | 15 to 75 s | After 105 s |
| --- | --- | --- | --- |
| Building, keying and pricing | 73 | 101 | 0 |
| Screens and bounds | 285 | 396 | 1 |
| Fine and final scores, and orders | 257 | 323 | 144 |
| Proposing | 34 | 50 | 0 |
| Sending | 33 | 44 | 15 |
| Disk | 0 | 0 | 0 |
| Taken by the hosts | 37 | 41 | 18 |
| Waiting for a breeder to have tasks | 261 | 14 | 860 |
| Waiting for claims | 24 | 24 | 0 |
| Waiting for a breeder's answer, a turn or the start | 8 | 3 | 0 |

| Team | Last new wiring, s | Done, s | Screens, bounds and dropped, core-s | Fine (count) | Final |
| --- | --- | --- | --- | --- | --- |
| 01 | 49 | 67 | 2,915 | 942 (2,673) | 314 |
| 02 | 51 | 58 | 3,059 | 328 (1,657) | 29 |
| 03 | 91 | 109 | 3,125 | 2,157 (3,398) | 411 |
| 04 | 41 | 71 | 3,388 | 910 (2,134) | 43 |
| 05 | 53 | 64 | 3,638 | 840 (1,694) | 167 |
| 06 | 48 | 101 | 3,743 | 5,335 (9,502) | 533 |
| 07 | 57 | 84 | 3,033 | 1,306 (5,081) | 31 |
| 08 | 52 | 71 | 3,289 | 2,306 (3,290) | 211 |
| 09 | 70 | 112 | 8,424 | 7,194 (4,030) | 581 |
| 10 | 107 | | 13,651 | 5,352 (2,301) | 726 |

**Why the last ones were last.**

- **A slow machine.** Team 03 needed 91 s for a search of the usual work, and from 75 to 90 s two thirds of the cores were idle while it and team 10 still had screens to do. Claims and reads waited for the starved node, which never stood aside: its waits were long, but not five times the others'.
- **More work.** Teams 09 and 10 are 44% of it. Equal shares give them a tenth of the cores each until the others have ended, so their endings come last and overlap with nothing.
- **A promise.** About 11,000 of the 35,800 fine scores are wirings that would win if they fared as well as the luckiest that was re-checked. 0.7.0 promised that for a settled pick, and the race had dropped it.

`examples/16k.yaml` alone then made only 1,800 results a second, with its breeder on the starved node.

We added a rule that a node stands aside if its host takes over half of the time that it wants, and twice the others' share. With that and 36 workers, the same campaign peaked at 5,300 a second and was cancelled at 50 s, in its finals.
**That did not test the rule.** By then four of the five nodes were losing 38 to 72%, so none stood out, and the breeder was on the same node as before. The rule has run only in the simulation.

## 3. The question for 1,000 cores, with faults

No run at this size has had a fault, and no front of one has been judged. One machine cannot show what a takeover costs while 1,000 evaluators wait for it.
So: **what do the leader's loss of power, slow machines and the loss of 30% of the workers cost at the peak? Is anything lost? Do the fronts meet the aims?**
That takes three runs with new seeds, and `examples/16k.yaml` alone. The fresh scores that judge the fronts are about 50,000 core-seconds, which a quarter of the machines do afterwards.

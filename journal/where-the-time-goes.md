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

There were two runs of `1458d568`, since the first showed that re-checks would hide any third. All twenty logs passed their audits, with no disagreement. The fixed loop took as long as in the second run above.
The second run had every fault at once. Two workers shared their cores with 80 and 24 busy loops. The leader lost power at 14 s and came back at 50 s, and 37 of the 125 workers lost theirs at 29 s. By chance, two other nodes were losing 60% of their cores to their hosts.

| | Seed 403 | Seed 404, with faults | The limit |
| --- | --- | --- | --- |
| The slowest of the ten, s | **124.5** | **130.0** | 81 and 90 for this work on the cores that there were, and about 10 for what is needed, as above |
| Core-seconds | 81,000 | 71,600 | |
| Searching, with proposing | 39,900 | 39,500 | 5,600 |
| Fine scores, and their number | 37,500, 81,000 | 28,300, 47,200 | 2,000 |
| Finals and orders | 3,600 | 3,800 | 1,300 |
| Workers' last screen: half, 90%, all | 107, 108, 118 s | 108, 112, 118 s | |
| Their last fine score | 112, 118, 118 s | 115, 117, 129 s | |
| Their last final score, piece or order | 112, 118, 118 s | 116, 120, 127 s | |
| Campaigns' last new wiring: half, nine, all | 36, 66, 77 s | 59, 91, 109 s | |
| Campaigns done: half, nine | 76, 114 s | 91, 128 s | |
| A read: typical, slowest 1% | 89 ms, 0.8 s | 232 ms, 4.0 s | |
| Tasks done twice | 3 | 3,838 | |

| Workers' cores, of 1,000, with no fault | Up to the 90% (118 s) | 12 to 36 s | 48 to 84 s | After 96 s |
| --- | --- | --- | --- | --- |
| Building, keying and pricing | 64 | 136 | 30 | 1 |
| Screens and bounds | 251 | 538 | 182 | 2 |
| Fine and final scores, and orders | **346** | 132 | **682** | 48 |
| Proposing | 27 | 59 | 7 | 0 |
| Sending | 36 | 51 | 37 | 15 |
| Disk | 0 | 0 | 0 | 0 |
| Taken by the hosts | 44 | 60 | 41 | 18 |
| Waiting for a breeder to have tasks | **220** | 0 | 2 | **942** |
| Waiting for claims | 8 | 16 | 3 | 3 |
| Waiting for a breeder's answer, a turn or the start | 9 | 2 | 3 | 0 |

At the peak the nodes had only 6 of their 40 cores idle. Servers took 12, and breeders and planners 7. They sent 260 MB a second, mostly fronts to the readers.

**Why the last ones were last.**

- **More work, from one draw.** Team 01 made 29,600 fine scores with one seed and 3,400 with the other. One wiring's screen had an unlucky drained draw, and the rule of the largest gap then had every wiring re-checked that such a gap would make a winner. Team 06's 15,800 came from lucky fine scores in the same way.
- **Waiting for each other.** Each read of a status left the breeder a tiny page of its log, which took a step of its own. On the campaigns that were read most, it fell seconds behind. That also held `examples/16k.yaml` alone to 5,900 results a second, and it was cancelled at 38 s.
- **More work.** Teams 09 and 10 still take three to four times a light team's search.

**What the faults cost.** The dead leader's partitions and campaigns had new owners in about a second, and the slowest three seconds still saved 16,000 results a second. The starved workers held no campaign's end. The node voted again 23 s after its start.
Both starved nodes had stood aside, which is that rule's first proof on real machines. But only a minority of the *live* nodes could, so the leader's death brought one back, and it got four partitions and three campaigns. For 12 s, 275 evaluators waited for claims, and some reads took 20 s. Half may now stand aside.

**The fronts, by fresh scores.** Judging took 76,000 scores on 288 cores. Only 8 of the 20 fronts met the aims, **so these times would not have counted.** By screens they matched 98 to 100%, so most misses come after the search. Four fronts that missed said `settled`.
Triples are percentages: matched, matched near the fastest, and the worst overpay there.

| Campaign | Seed | Screen | Fresh fine | Confirmed | Against itself | Misses that stay | Aims | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 01-dense-ethernet | 403 | 98.6 / 100.0 / 0.0 | 97.9 / 100.0 / 0.0 | 99.2 / 100.0 / 0.0 | 96.2 / 99.7 / 3.9 | 4 of 10 | met | moving 0.1 to 4.5 |
| 01-dense-ethernet | 404 | 99.0 / 100.0 / 0.0 | 97.1 / 100.0 / 0.7 | 97.7 / 100.0 / 0.7 | 95.2 / 99.6 / 1.2 | 8 of 10 | MISSED | moving 0.2 to 4.2 |
| 02-llama-spray | 403 | 100.0 / 100.0 / 0.6 | 100.0 / 100.0 / 0.4 | 100.0 / 100.0 / 0.4 | 100.0 / 100.0 / 0.0 | 0 of 0 | met | settled 0.0 to 0.5 |
| 02-llama-spray | 404 | 100.0 / 100.0 / 0.7 | 100.0 / 100.0 / 0.8 | 100.0 / 100.0 / 0.8 | 100.0 / 100.0 / 0.0 | 0 of 0 | met | settled 0.0 to 0.5 |
| 03-multiplane-experts | 403 | 100.0 / 99.9 / 1.6 | 97.3 / 98.7 / 2.2 | 98.0 / 99.2 / 4.2 | 98.5 / 99.5 / 2.0 | 13 of 18 | MISSED | too_short 0.1 to 2.2 |
| 03-multiplane-experts | 404 | 99.9 / 100.0 / 1.2 | 96.9 / 98.0 / 1.9 | 98.2 / 99.4 / 1.6 | 97.9 / 98.7 / 2.9 | 10 of 20 | MISSED | settled 0.1 to 2.0 |
| 04-big-domains | 403 | 100.0 / 100.0 / 0.0 | 98.5 / 97.3 / 5.9 | 99.8 / 100.0 / 0.2 | 100.0 / 100.0 / 0.7 | 2 of 14 | met | too_short 0.0 to 1.4 |
| 04-big-domains | 404 | 99.9 / 100.0 / 0.0 | 99.1 / 100.0 / 0.2 | 99.2 / 100.0 / 0.2 | 100.0 / 100.0 / 0.7 | 8 of 9 | met | moving 0.0 to 4.7 |
| 05-tenants | 403 | 100.0 / 100.0 / 0.0 | 99.5 / 100.0 / 0.2 | 99.6 / 100.0 / 0.2 | 99.8 / 100.0 / 0.8 | 4 of 5 | met | moving 0.0 to 2.2 |
| 05-tenants | 404 | 100.0 / 100.0 / 0.0 | 99.3 / 100.0 / 0.0 | 99.8 / 100.0 / 0.0 | 99.0 / 100.0 / 1.0 | 2 of 7 | met | moving 0.0 to 2.7 |
| 06-always-on | 403 | 99.9 / 100.0 / 0.0 | 98.1 / 99.8 / 1.0 | 98.5 / 100.0 / 0.7 | 99.0 / 99.9 / 1.6 | 8 of 11 | MISSED | moving 0.0 to 4.1 |
| 06-always-on | 404 | 99.7 / 100.0 / 0.0 | 96.6 / 99.7 / 3.1 | 98.1 / 100.0 / 1.0 | 99.0 / 99.9 / 1.5 | 6 of 12 | MISSED | settled 0.0 to 2.9 |
| 07-thrifty-forwarding | 403 | 99.8 / 99.8 / 1.8 | 99.0 / 99.4 / 1.6 | 99.0 / 99.4 / 10.1 | 99.9 / 100.0 / 0.5 | 11 of 11 | MISSED | settled 0.0 to 1.0 |
| 07-thrifty-forwarding | 404 | 100.0 / 100.0 / 0.9 | 99.5 / 99.6 / 1.1 | 99.5 / 99.6 / 8.1 | 99.7 / 100.0 / 0.0 | 5 of 5 | MISSED | settled 0.0 to 1.5 |
| 08-capped | 403 | 100.0 / 100.0 / 0.0 | 98.8 / 100.0 / 0.9 | 99.7 / 100.0 / 0.9 | 98.5 / 100.0 / 0.9 | 2 of 8 | met | too_short 0.1 to 1.5 |
| 08-capped | 404 | 99.8 / 100.0 / 0.0 | 97.9 / 99.5 / inf | 99.0 / 100.0 / 0.7 | 96.2 / 99.5 / 2.2 | 5 of 11 | MISSED | too_short 0.2 to 2.8 |
| 09-everything-on-offer | 403 | 99.0 / 100.0 / 0.6 | 96.0 / 100.0 / 0.7 | 96.4 / 100.0 / 0.7 | 97.4 / 100.0 / 0.0 | 9 of 10 | MISSED | moving 0.1 to 11.4 |
| 09-everything-on-offer | 404 | 98.8 / 100.0 / 0.8 | 95.3 / 99.7 / 1.1 | 96.7 / 99.7 / 1.1 | 97.0 / 100.0 / 0.0 | 8 of 11 | MISSED | moving 0.1 to 22.5 |
| 10-small-switches | 403 | 98.0 / 94.2 / 4.6 | 93.4 / 87.8 / 22.6 | 95.3 / 93.9 / 25.0 | 96.8 / 99.1 / 13.4 | 13 of 20 | MISSED | moving 0.1 to 16.2 |
| 10-small-switches | 404 | 98.6 / 98.6 / 4.8 | 94.3 / 89.2 / 9.4 | 97.5 / 94.6 / 25.0 | 95.5 / 98.7 / 12.7 | 9 of 20 | MISSED | moving 0.1 to 24.3 |

The judge then overstated confirmed overpays, since it left out the cheapest rival. So team 07 probably met the aims, which makes 10 of 20, and two wrong verdicts. The verdict has since been tightened.

## 4. The question for 1,000 cores, after those mends

A slow drained draw now needs a second, status reads no longer hold up a breeder, and scattered replays are much cheaper. All were measured by replays or with invented evaluators.
**How many re-checks does the job make now, and how long are its endings? Does one campaign keep up with its log?** That takes one run, and `examples/16k.yaml` alone. The three campaigns that nothing was tuned on run there too, as they would take this machine a quarter of an hour.

There was one run, of `66ed1509`, with seed 405 and no fault. All fourteen logs passed their audits. **Its fronts were not judged,** to save the machines for the release's own runs.

| | Measured | The limit |
| --- | --- | --- |
| The slowest of the ten | **118.9 s,** for team 09. The other nine took 52 to 83 s. | 63 s for this work, and about 10 for what is needed, as above |
| Core-seconds | 63,000 | 8,900 |
| Searching, with proposing | 36,600 | 5,600 |
| Fine scores, and their number | 23,200, 49,000 | 2,000 |
| Finals and orders | 3,300 | 1,300 |
| Workers' last screen: half, 90%, all | 76, 92, 102 s | |
| Their last fine score | 81, 101, 118 s | |
| Their last final score, piece or order | 101, 102, 118 s | |
| Campaigns' last new wiring: half, nine, all | 49, 63, 72 s | |
| A read: typical, slowest 1% | 87 ms, 1.3 s | |

| Workers' cores, of 1,000 | Up to the 90% (102 s) | 12 to 60 s | 60 to 84 s | After 84 s |
| --- | --- | --- | --- | --- |
| Building, keying and pricing | 74 | 103 | 10 | 0 |
| Screens and bounds | 262 | 425 | 60 | 1 |
| Fine and final scores, and orders | 258 | 262 | 563 | 12 |
| Proposing | 42 | 60 | 5 | 0 |
| Sending | 38 | 50 | 26 | 15 |
| Disk | 0 | 0 | 0 | 0 |
| Taken by the hosts | 62 | 71 | 65 | 16 |
| Waiting for a breeder to have tasks | **251** | 7 | 293 | **985** |
| Waiting for claims | 14 | 17 | 8 | 0 |
| Waiting for a breeder's answer, a turn or the start | 13 | 4 | 1 | 2 |

| Team | Last new wiring, s | Done, s | Screens, bounds and dropped, core-s | Fine (count) | Final |
| --- | --- | --- | --- | --- | --- |
| 01 | 30 | 53 | 1,669 | 613 (2,643) | 262 |
| 02 | 38 | 52 | 1,635 | 182 (1,171) | 23 |
| 03 | 49 | 81 | 2,323 | 2,332 (5,800) | 732 |
| 04 | 48 | 68 | 2,520 | 1,256 (5,073) | 34 |
| 05 | 48 | 55 | 2,130 | 968 (2,844) | 153 |
| 06 | 61 | 83 | 2,289 | 4,837 (11,256) | 459 |
| 07 | 32 | 73 | 2,414 | 1,621 (11,658) | 29 |
| 08 | 63 | 66 | 1,648 | 675 (2,007) | 119 |
| 09 | 72 | 119 | 6,675 | 6,983 (4,441) | 773 |
| 10 | 52 | 75 | 9,306 | 3,696 (2,069) | 631 |
| `16k.yaml`, alone | 19 | 26 | 2,473 | 1,441 (3,341) | 139 |
| `quoted-parts`, of three | 21 | 27 | 3,417 | 983 (3,348) | 74 |
| `sprayed-tenants`, of three | 22 | 35 | 3,776 | 1,266 (1,702) | 97 |
| `wide-experts`, of three | 19 | 29 | 3,056 | 1,915 (3,776) | 213 |

**Why the last ones were last.**

- **Waiting for a few long tasks.** For the last 35 s only team 09 ran, on about twelve cores. Its two BCube builds take 40 core-seconds each, in long steps, and held it for 20 s in the run before. We took them for the cause again, and [later traced it](race-density.md#team-09s-ending).
- **More work.** Teams 06 and 07 still made over 11,000 fine scores each. Final scores [bear out the gaps](race-ending.md) that order them, so those are errors of the screen, and not luck as we wrote above.
- **A slow machine.** One node's servers timed out from 23 to 45 s, and two campaigns moved. Teams 06 and 08 needed over 60 s for light searches.

**What stands in the way.** The cores are full until 60 s, and evaluators get only 80% of them. So even 44,000 core-seconds would take 55 s before any ending. A light screen is 16 to 25 ms with no function over 9% of it, and a fine score is five to seven runs with no part that stands out.
One campaign alone peaks at 7,300 results a second on a fifth of the cores, and waits for its breeder.

## 5. The questions for the release

**Do the fronts of seed 405 meet the aims?** The search is about to change, and needs to know which misses are left. That is about 25,000 core-seconds of fresh scores, or a quarter of an hour of the one machine that all other work shares. It takes 24 machines.

Then one run shows **whether the mends shorten the endings and the slowest reads, and what they do to the fronts,** early enough to act on it.
Last, the release's own code runs with three new seeds, with each fault alone, and with one campaign alone, and its fronts are judged.

Seed 405's fronts met the aims on six teams: 01, 03, 09 and 10 had 98.9, 98.8, 96.4 and 92.7%.

The early run was of `03b7d371`, with seed 406, on hosts that had no AVX-512 and took 0.22 s for the fixed loop. The slowest campaign took **102 s,** and all work 82,400 core-seconds. The slowest 1% of reads took 0.66 s.
Workers made their last screens at 86, 91 and 96 s (half, 90%, all), and their last finals at 93, 100 and 101 s. Up to the 90%, evaluators had 775 of the 1,000 cores and proposers 51, and 99 waited for tasks.
Team 09's long tail was gone. Team 06 was last, with 16,090 fine scores. Eight fronts met the aims, against a reference with no other seed in it.
We first started that cluster with a package that lacked a folder which the benchmark imports. That cost 60 core-hours, and one import on our own machine would have shown it.

## 6. The release

Five seeds ran a wheel of `00c78bd2`, outside any checkout. The fixed loop took 0.09 to 0.28 s, and 0.165 at the median. All 54 logs passed their audits, with no disagreement.
In seed 410 the leader lost power at 16 s, and was started again at 51 s. In seed 411, 38 of the 125 workers lost theirs at 16 s. No machine was starved on purpose this time.

| Seed | 407 | 408 | 409 | 410, the leader | 411, the workers | The limit |
| --- | --- | --- | --- | --- | --- | --- |
| The slowest of the ten, s | **82.3** | **80.1** | **83.3** | **106.1** | **102.6** | 64, 63, 64, 70 and 84 for this work on the cores that there were. About 10 for what is needed, as in part 1. |
| Core-seconds | 64,200 | 63,500 | 63,600 | 70,400 | 63,000 | 8,900 |
| Searching, with proposing | 39,700 | 41,600 | 41,000 | 40,900 | 39,500 | 5,600 |
| Fine scores | 21,700 | 19,200 | 19,800 | 26,800 | 20,400 | 2,000 |
| Their number | 38,500 | 31,000 | 32,300 | 52,200 | 36,600 | |
| Finals and orders | 2,900 | 2,600 | 2,800 | 2,800 | 3,000 | 1,300 |
| Workers' last screen: half, 90%, all, s | 67, 68, 72 | 70, 71, 73 | 70, 71, 72 | 76, 78, 83 | 92, 98, 99 | |
| Their last fine score | 71, 72, 73 | 72, 73, 79 | 72, 73, 82 | 81, 83, 85 | 99, 100, 102 | |
| Their last final score, piece or order | 77, 79, 82 | 73, 75, 80 | 72, 74, 83 | 87, 97, 106 | 99, 100, 102 | |
| Campaigns' last new wiring: half, nine, all | 34, 61, 67 | 35, 60, 70 | 39, 67, 70 | 42, 61, 69 | 41, 77, 92 | |
| Campaigns done: half, nine | 49, 81 | 48, 71 | 50, 73 | 57, 89 | 50, 93 | |
| A read: typical, slowest 1%, ms | 80, 445 | 109, 649 | 138, 730 | 159, 1,835 | 46, 347 | A round trip is 2. |

| Workers' cores, of 1,000, in seed 407 | Up to the 90% (79 s) | 10 to 20 s | 50 to 60 s | After 70 s |
| --- | --- | --- | --- | --- |
| Building, keying and pricing | 82 | 138 | 42 | 0 |
| Screens and bounds | 377 | 649 | 427 | 0 |
| Fine and final scores, and orders | 308 | 15 | 432 | 97 |
| Proposing | 46 | 114 | 19 | 0 |
| Sending | 37 | 45 | 34 | 13 |
| Disk | 0 | 0 | 0 | 0 |
| Taken by the hosts | 17 | 21 | 16 | 7 |
| Waiting for a breeder to have tasks | **112** | 0 | 4 | **917** |
| Waiting for claims | 4 | 5 | 2 | 0 |
| Waiting for a breeder's answer, a turn or the start | 14 | 5 | 6 | 0 |

**Why the last ones were last.**

- **More work.** The cores are full until 70 s. Teams 09 and 10 are 46% of the work, and end last in four runs of five.
- **Waiting for their own rounds.** Their finals take the last 10 to 13 s, on a tenth of the cores.
- **A promise.** In seed 410 team 06 was last, with 19,269 fine scores where the other seeds made 8,000 to 10,700. The other nine had ended by 89 s. So this one run cannot say what the loss of the leader costs by itself. The slowest read then took 23 s, which we did not trace.
- **Fewer machines.** With 30% of the workers gone at 16 s, this work cannot take under 84 s.

`examples/16k.yaml` alone took 26 s, with its last new wiring at 19 s. [Larger batches](one-search-s-rate.md) had not helped. The three later campaigns took 26, 30 and 33 s together, and 18,500 core-seconds.
Their fronts met the aims, but each had only its own wider re-check for a reference, which shows little.

**What stands in the way.** It is now work, and no longer waiting: 64,000 core-seconds, of which evaluators do about 900 a second. Better fronts were bought with some of it.
The sweep made the screens dearer, and less noise made fine scores about 40% dearer on the front. Both profiles are flat, so the next third must come from fewer scores, and team 06's largest gap is the one known place to find them.

**The fronts.** Judging took about 115,000 scores. Each seed's reference has the other four in it, so it is much stronger than the one above. 36 of the 50 met the aims, **so these times do not count.**

| Campaign | Seed | Screen | Fresh fine | Confirmed | Against itself | Misses that stay | Aims | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 01-dense-ethernet | 407 | 99.7 / 100.0 / 0.0 | 99.1 / 100.0 / 0.0 | 99.3 / 100.0 / 0.0 | 99.0 / 100.0 / 0.0 | 7 of 10 | met | moving 0.0 to 2.5 |
| 01-dense-ethernet | 408 | 99.7 / 100.0 / 0.0 | 99.1 / 100.0 / 0.0 | 99.4 / 100.0 / 0.0 | 98.9 / 100.0 / 0.0 | 7 of 10 | met | moving 0.0 to 2.0 |
| 01-dense-ethernet | 409 | 99.9 / 100.0 / 0.0 | 98.1 / 100.0 / 0.0 | 98.5 / 100.0 / 0.0 | 99.2 / 100.0 / 0.0 | 8 of 10 | MISSED | moving 0.0 to 4.5 |
| 01-dense-ethernet | 410 | 100.0 / 100.0 / 0.0 | 99.1 / 100.0 / 0.0 | 99.6 / 100.0 / 0.0 | 99.0 / 100.0 / 0.0 | 4 of 10 | met | settled 0.0 to 1.3 |
| 01-dense-ethernet | 411 | 99.8 / 100.0 / 0.0 | 99.1 / 100.0 / 0.0 | 99.8 / 100.0 / 0.0 | 99.1 / 100.0 / 0.0 | 2 of 10 | met | moving 0.0 to 6.3 |
| 02-llama-spray | 407 | 100.0 / 100.0 / 0.8 | 99.7 / 99.5 / 1.3 | 100.0 / 100.0 / 0.8 | 100.0 / 100.0 / 0.0 | 0 of 6 | met | settled 0.0 to 1.4 |
| 02-llama-spray | 408 | 100.0 / 100.0 / 0.5 | 100.0 / 100.0 / 0.7 | 100.0 / 100.0 / 0.7 | 100.0 / 100.0 / 0.0 | 0 of 0 | met | settled 0.0 to 1.1 |
| 02-llama-spray | 409 | 99.8 / 99.6 / 1.8 | 99.4 / 98.9 / 1.7 | 99.9 / 99.9 / 1.4 | 100.0 / 100.0 / 0.0 | 1 of 11 | met | settled 0.0 to 0.5 |
| 02-llama-spray | 410 | 100.0 / 100.0 / 0.8 | 99.8 / 99.7 / 1.1 | 100.0 / 100.0 / 1.0 | 100.0 / 100.0 / 0.0 | 0 of 4 | met | settled 0.0 to 0.5 |
| 02-llama-spray | 411 | 100.0 / 100.0 / 0.3 | 100.0 / 100.0 / 0.3 | 100.0 / 100.0 / 0.3 | 100.0 / 100.0 / 0.0 | 0 of 0 | met | settled 0.0 to 0.5 |
| 03-multiplane-experts | 407 | 100.0 / 100.0 / 0.3 | 98.7 / 99.3 / 4.2 | 99.5 / 99.5 / 4.2 | 98.4 / 99.1 / 2.0 | 7 of 16 | MISSED | moving 0.0 to 3.8 |
| 03-multiplane-experts | 408 | 99.7 / 100.0 / 0.3 | 96.6 / 99.9 / 1.2 | 97.0 / 100.0 / 0.8 | 98.6 / 99.3 / 1.7 | 9 of 11 | MISSED | moving 0.0 to 6.1 |
| 03-multiplane-experts | 409 | 99.8 / 99.9 / 1.7 | 98.1 / 99.5 / 1.8 | 99.3 / 99.6 / 1.5 | 98.3 / 99.3 / 1.4 | 6 of 14 | met | moving 0.1 to 5.4 |
| 03-multiplane-experts | 410 | 99.8 / 99.9 / 1.4 | 97.5 / 99.4 / 1.5 | 98.6 / 99.9 / 1.1 | 98.5 / 99.1 / 1.7 | 7 of 15 | MISSED | moving 0.0 to 3.5 |
| 03-multiplane-experts | 411 | 99.9 / 99.9 / 1.6 | 98.6 / 99.3 / 1.9 | 99.0 / 99.4 / 1.8 | 99.0 / 99.5 / 2.5 | 12 of 16 | met | moving 0.0 to 3.9 |
| 04-big-domains | 407 | 100.0 / 100.0 / 0.2 | 99.9 / 100.0 / 0.6 | 99.9 / 100.0 / 0.6 | 100.0 / 100.0 / 0.0 | 1 of 1 | met | settled 0.0 to 0.5 |
| 04-big-domains | 408 | 100.0 / 100.0 / 0.2 | 99.9 / 100.0 / 0.6 | 99.9 / 100.0 / 0.6 | 100.0 / 100.0 / 0.0 | 1 of 1 | met | moving 0.0 to 4.1 |
| 04-big-domains | 409 | 100.0 / 100.0 / 0.1 | 99.8 / 100.0 / 0.6 | 99.8 / 100.0 / 0.6 | 100.0 / 100.0 / 0.0 | 4 of 4 | met | settled 0.0 to 0.5 |
| 04-big-domains | 410 | 100.0 / 100.0 / 0.1 | 99.6 / 100.0 / 0.1 | 99.9 / 100.0 / 0.1 | 100.0 / 100.0 / 0.0 | 1 of 8 | met | settled 0.0 to 0.8 |
| 04-big-domains | 411 | 100.0 / 100.0 / 0.0 | 99.5 / 100.0 / 0.2 | 99.9 / 100.0 / 0.2 | 100.0 / 100.0 / 0.0 | 1 of 9 | met | settled 0.0 to 0.5 |
| 05-tenants | 407 | 100.0 / 100.0 / 0.0 | 99.8 / 100.0 / 0.0 | 99.9 / 100.0 / 0.0 | 99.9 / 100.0 / 0.0 | 2 of 3 | met | settled 0.0 to 0.5 |
| 05-tenants | 408 | 100.0 / 100.0 / 0.0 | 99.7 / 100.0 / 0.0 | 99.9 / 100.0 / 0.0 | 99.9 / 100.0 / 0.0 | 2 of 5 | met | settled 0.0 to 0.7 |
| 05-tenants | 409 | 100.0 / 100.0 / 0.0 | 99.9 / 100.0 / 0.0 | 100.0 / 100.0 / 0.0 | 99.9 / 100.0 / 0.0 | 0 of 1 | met | moving 0.0 to 1.9 |
| 05-tenants | 410 | 100.0 / 100.0 / 0.0 | 99.8 / 100.0 / 0.0 | 99.9 / 100.0 / 0.0 | 99.6 / 100.0 / 0.0 | 1 of 3 | met | moving 0.0 to 1.6 |
| 05-tenants | 411 | 100.0 / 100.0 / 0.0 | 99.9 / 100.0 / 0.0 | 99.9 / 100.0 / 0.0 | 99.8 / 100.0 / 0.0 | 1 of 2 | met | settled 0.0 to 0.8 |
| 06-always-on | 407 | 99.8 / 100.0 / 1.0 | 99.1 / 100.0 / 0.5 | 99.6 / 100.0 / 0.5 | 99.6 / 99.9 / 1.3 | 4 of 10 | met | settled 0.0 to 1.4 |
| 06-always-on | 408 | 99.7 / 100.0 / 1.0 | 99.4 / 100.0 / 0.4 | 99.7 / 100.0 / 0.4 | 99.2 / 100.0 / 0.0 | 5 of 10 | met | settled 0.0 to 0.9 |
| 06-always-on | 409 | 99.9 / 100.0 / 1.0 | 99.2 / 100.0 / 0.4 | 99.6 / 100.0 / 0.4 | 99.2 / 100.0 / 0.9 | 5 of 10 | met | moving 0.0 to 1.6 |
| 06-always-on | 410 | 99.9 / 100.0 / 1.0 | 98.5 / 100.0 / 0.3 | 99.3 / 100.0 / 0.3 | 99.5 / 100.0 / 0.0 | 5 of 10 | met | moving 0.0 to 2.1 |
| 06-always-on | 411 | 99.9 / 100.0 / 1.9 | 98.3 / 99.9 / 2.3 | 99.0 / 100.0 / 0.4 | 99.0 / 99.9 / 1.4 | 6 of 11 | met | settled 0.0 to 1.0 |
| 07-thrifty-forwarding | 407 | 99.7 / 100.0 / 0.3 | 98.5 / 99.5 / 1.3 | 99.2 / 99.8 / 1.1 | 100.0 / 100.0 / 0.0 | 7 of 13 | met | settled 0.0 to 1.0 |
| 07-thrifty-forwarding | 408 | 99.9 / 100.0 / 0.8 | 99.7 / 100.0 / 1.0 | 99.7 / 100.0 / 1.0 | 100.0 / 100.0 / 0.5 | 5 of 5 | met | settled 0.0 to 0.7 |
| 07-thrifty-forwarding | 409 | 99.9 / 100.0 / 0.8 | 99.8 / 99.8 / 1.0 | 99.8 / 99.8 / 1.6 | 99.9 / 100.0 / 0.0 | 3 of 3 | met | settled 0.0 to 0.9 |
| 07-thrifty-forwarding | 410 | 99.9 / 100.0 / 0.4 | 99.6 / 99.8 / 1.2 | 99.8 / 99.8 / 2.8 | 99.9 / 100.0 / 0.0 | 4 of 7 | met | settled 0.0 to 1.2 |
| 07-thrifty-forwarding | 411 | 99.9 / 100.0 / 0.4 | 99.8 / 100.0 / 0.4 | 99.9 / 100.0 / 0.4 | 99.9 / 100.0 / 0.2 | 2 of 3 | met | settled 0.0 to 0.5 |
| 08-capped | 407 | 100.0 / 100.0 / 0.0 | 100.0 / 100.0 / 0.0 | 100.0 / 100.0 / 0.0 | 99.3 / 100.0 / 0.0 | 0 of 0 | met | settled 0.0 to 0.6 |
| 08-capped | 408 | 100.0 / 100.0 / 0.0 | 99.8 / 100.0 / 0.2 | 100.0 / 100.0 / 0.2 | 99.1 / 100.0 / 0.0 | 0 of 2 | met | settled 0.0 to 0.5 |
| 08-capped | 409 | 100.0 / 100.0 / 0.0 | 99.9 / 100.0 / 0.1 | 100.0 / 100.0 / 0.1 | 99.9 / 100.0 / 0.0 | 0 of 1 | met | settled 0.0 to 0.5 |
| 08-capped | 410 | 100.0 / 100.0 / 0.0 | 99.7 / 100.0 / 0.1 | 100.0 / 100.0 / 0.1 | 99.5 / 100.0 / 0.0 | 0 of 3 | met | settled 0.0 to 1.2 |
| 08-capped | 411 | 100.0 / 100.0 / 0.0 | 99.5 / 100.0 / 0.2 | 99.8 / 100.0 / 0.2 | 99.7 / 100.0 / 0.6 | 2 of 6 | met | settled 0.0 to 0.5 |
| 09-everything-on-offer | 407 | 98.9 / 99.9 / 1.9 | 96.6 / 97.4 / 7.2 | 97.5 / 99.2 / 3.2 | 99.2 / 100.0 / 0.0 | 11 of 20 | MISSED | moving 0.0 to 6.7 |
| 09-everything-on-offer | 408 | 98.1 / 99.9 / 2.0 | 96.0 / 98.8 / 2.2 | 96.1 / 99.2 / 2.2 | 99.3 / 100.0 / 0.0 | 14 of 16 | MISSED | moving 0.0 to 8.7 |
| 09-everything-on-offer | 409 | 99.5 / 99.8 / 2.9 | 97.3 / 98.6 / 3.1 | 97.4 / 99.2 / 3.1 | 99.0 / 100.0 / 0.0 | 14 of 17 | MISSED | moving 0.0 to 15.8 |
| 09-everything-on-offer | 410 | 97.6 / 99.8 / 2.1 | 94.6 / 98.5 / 2.3 | 96.2 / 98.9 / 2.3 | 99.2 / 100.0 / 0.0 | 12 of 17 | MISSED | moving 0.0 to 12.7 |
| 09-everything-on-offer | 411 | 97.0 / 99.9 / 1.6 | 94.4 / 98.5 / 3.0 | 94.5 / 99.1 / 1.7 | 99.0 / 100.0 / 0.0 | 14 of 17 | MISSED | moving 0.0 to 3.7 |
| 10-small-switches | 407 | 97.6 / 99.5 / 29.0 | 94.1 / 95.4 / 29.8 | 94.9 / 97.3 / 33.4 | 97.2 / 97.7 / 14.7 | 15 of 20 | MISSED | moving 0.0 to 20.3 |
| 10-small-switches | 408 | 95.8 / 85.5 / inf | 93.1 / 79.9 / inf | 93.8 / 81.9 / inf | 98.4 / 99.6 / 5.6 | 18 of 20 | MISSED | moving 0.0 to 26.0 |
| 10-small-switches | 409 | 96.9 / 96.3 / 29.0 | 92.6 / 84.7 / 30.4 | 93.2 / 84.7 / 34.9 | 97.5 / 98.9 / 3.9 | 19 of 20 | MISSED | moving 0.0 to 25.9 |
| 10-small-switches | 410 | 96.6 / 96.4 / 29.0 | 92.3 / 83.3 / 32.0 | 93.5 / 83.3 / 32.0 | 97.7 / 99.7 / 3.6 | 18 of 20 | MISSED | moving 0.0 to 14.1 |
| 10-small-switches | 411 | 96.1 / 96.0 / 30.1 | 92.5 / 85.0 / 31.8 | 92.6 / 86.5 / 31.8 | 98.5 / 99.7 / 1.3 | 19 of 20 | MISSED | moving 0.0 to 6.8 |
| quoted-parts | 407 | 100.0 / 100.0 / 0.0 | 100.0 / 100.0 / 0.1 | 100.0 / 100.0 / 0.1 | 99.8 / 100.0 / 0.0 | 0 of 0 | met | moving 0.0 to 1.7 |
| sprayed-tenants | 407 | 100.0 / 100.0 / 0.0 | 100.0 / 100.0 / 0.0 | 100.0 / 100.0 / 0.0 | 100.0 / 100.0 / 0.0 | 0 of 0 | met | too_short 0.0 to 0.5 |
| wide-experts | 407 | 100.0 / 100.0 / 0.0 | 99.8 / 100.0 / 0.2 | 100.0 / 100.0 / 0.2 | 98.9 / 100.0 / 0.5 | 0 of 1 | met | moving 0.0 to 22.3 |

## 7. The question for 1,000 cores, after the fixes of 0.9.0

Since 0.8.0, members of a front are ordered, ties are re-checked, tenants are simulated together and fine scores weigh sprayed paths by their loads. Each cost something on its own inputs, and one machine needs over half an hour for the job's work alone.
So: **what do those fixes cost the whole job, and where does its time go now? What holds up reads and saving when the leader loses power?**
That takes one calm run, one with that fault, and `benchmarks/later/wide-stages.yaml` alone, on 125 workers and five nodes of 8 cores. Their logs are kept, to replay policies on and to pool references from.

The runs were of a wheel of `bfa0a82b`. The fixed loop took 0.186 s at the median, against 0.165 in part 6. **The fixes had made the job far slower than their own measurements suggested,** so the wide campaign was left for later, and the run with the fault was cancelled at 44 s.
The audits build every order again, and had not ended after five minutes, so these logs were not audited, nor their fronts judged.

| Seed 501 | Measured | 0.8.0 | The limit |
| --- | --- | --- | --- |
| The slowest of the ten, s | **Over 150:** teams 02 and 07 were cancelled then | 82 | 109 for this work, and about 10 for what is needed, as in part 1 |
| Core-seconds | 108,500 | 64,200 | 8,900 |
| Searching, with proposing | 53,900 | 39,700 | 5,600 |
| Fine scores, and their number | 39,700, 60,100 | 21,700, 38,500 | 2,000 |
| Finals | 2,900 | 2,900 with the orders | 1,300 |
| Orders, and their number | **12,000, 44,200** | | |
| Workers' last screen: half, 90%, all, s | 119, 127, 151 | 67, 68, 72 | |
| Their last fine score | 119, 122, 151 | 71, 72, 73 | |
| Their last final score, piece or order | 131, 146, 151 | 77, 79, 82 | |
| Campaigns' last new wiring: half, nine, all | 49, 101, 110 | 34, 61, 67 | |
| A read: typical, slowest 1%, ms | 56, 1,515 | 80, 445 | A round trip is 2. |

| Workers' cores, of 1,000 | Up to the 90% (147 s) | 10 to 20 s | 80 to 90 s | After 130 s |
| --- | --- | --- | --- | --- |
| Building, keying and pricing | 49 | 111 | 23 | 0 |
| Screens and bounds | 295 | 693 | 203 | 0 |
| Fine and final scores | 288 | 24 | 648 | 0 |
| Orders | 79 | 10 | 53 | 3 |
| Proposing | 26 | 91 | 7 | 0 |
| Sending | 29 | 39 | 31 | 12 |
| Disk | 0 | 0 | 0 | 0 |
| Taken by the hosts | 12 | 18 | 11 | 3 |
| Waiting for a breeder to have tasks | **210** | 0 | 2 | **997** |
| Waiting for claims, an answer, a turn or the start | 10 | 5 | 10 | 0 |

| Team | Done, s | Screens, bounds and dropped, core-s | Exact screens | Fine (count) | Orders (count) |
| --- | --- | --- | --- | --- | --- |
| 01 | 64 | 3,260 | 54,600 | 666 (1,782) | 518 (1,963) |
| 02 | | 2,674 | 33,200 | **8,406 (16,881)** | **3,294 (14,993)** |
| 03 | 85 | 3,042 | 20,300 | 2,710 (3,771) | 496 (1,295) |
| 04 | 110 | 4,917 | 49,300 | **6,990 (12,526)** | 724 (4,171) |
| 05 | 54 | 2,033 | 17,600 | 1,391 (4,023) | 502 (2,502) |
| 06 | 91 | 3,615 | 35,900 | 4,261 (7,932) | 732 (3,773) |
| 07 | | 3,035 | 16,100 | 660 (3,173) | 1,492 (3,348) |
| 08 | 74 | 2,898 | 20,600 | 684 (1,510) | 698 (3,084) |
| 09 | 132 | 10,117 | 33,800 | 6,857 (4,831) | 1,800 (4,638) |
| 10 | 129 | 14,488 | 19,900 | 7,086 (3,644) | 1,739 (4,428) |

**Why the last ones were last.** The last machines were of usual speed.

- **More work, from three fixes that had been timed only one score at a time, or on small budgets.** Fine scores now weigh sprayed paths by their loads and screens do not, so the rule of the largest gap re-checked ten times as many wirings on team 02. A member's worst failure is confirmed as an outage and a bound's was not, so fewer bounds could end. And almost every re-checked wiring was ordered, even on plain quotes.
- **Waiting for their own rounds.** From 125 s on, teams 02 and 07 made their orders a few at a time, on under ten cores.

The nodes used 24 of their 40 cores, and 30 at the peak. With two campaigns left and almost nothing saved, the readers still kept 11 busy.
When the leader lost power at 16 s, campaigns saved nothing for up to 6 s, the slowest 1% of reads took 3.1 s, and the slowest 21 s.

## 8. The question for 1,000 cores, after the first cures of that

Each cure was measured by replays of part 7's logs, and the searches now breed other wirings. **What is left of the work and the tail, are the reads quick at this size, and do the fronts meet the aims?**
That takes one run of the ten and one of three further campaigns. A third of the machines then judge the fronts.

The runs were of a wheel of `82a3353f`, with seed 503. The fixed loop took 0.172 s at the median. All 13 audits were exact, and took one to four minutes each, seven at once on eight cores.

| | Measured | The limit |
| --- | --- | --- |
| The slowest of the ten, s | **94.2** | 74 for this work, and about 10 for what is needed |
| Core-seconds | 74,000 | 8,900 |
| Searching, with proposing | 45,400 | 5,600 |
| Fine scores, and their number | 18,800, 30,300 | 2,000 |
| Finals | 3,500 | 1,300 |
| Orders, and their number | 6,200, 17,800 | |
| Workers' last screen, last fine score and last final: half, 90%, all, s | 80, 88, 93; 82, 86, 92; 90, 92, 92 | |
| Campaigns' last new wiring: half, nine, all | 38, 67, 79 | |
| A read: typical, slowest 1%, ms | 93, 506 | |

Up to the 90% (91 s), 82 of the 1,000 cores built and priced, 378 screened, 243 made later scores, 66 ordered, 41 proposed, 35 sent, 16 were taken by the hosts, 115 waited for tasks and 23 for answers, turns and claims.
**Team 10 was last for its work:** its search took 14,600 core-seconds, where 0.8.0's took about 10,000, and the cores were full until 80 s. Its ending took 15 s, mostly on a tenth of them.
Run together afterwards, `examples/16k.yaml` took 44 s and `hashed-planes` 40. `wide-stages` was cancelled at 70 s, after 35,800 core-seconds, of which 6,800 went on proposals that were never saved.

The ten fronts were judged against the best wirings known and 300 further re-checks each, with no other seed. Six met the aims. Teams 01 and 09 matched less by screens than any seed of 0.8.0 had.

| Campaign | Seed | Screen | Fresh fine | Confirmed | Against itself | Misses that stay | Aims | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 01-dense-ethernet | 503 | 97.7 / 100.0 / 0.0 | 96.7 / 100.0 / 0.0 | 98.0 / 100.0 / 0.0 | 98.0 / 100.0 / 0.0 | 6 of 10 | MISSED | moving 0.2 to 3.9 |
| 02-llama-spray | 503 | 99.7 / 99.3 / 1.8 | 100.0 / 100.0 / 0.6 | 100.0 / 100.0 / 0.6 | 100.0 / 100.0 / 0.0 | 0 of 0 | met | settled 0.0 to 0.5 |
| 03-multiplane-experts | 503 | 99.8 / 100.0 / 0.2 | 96.7 / 99.4 / 2.6 | 97.2 / 100.0 / 1.0 | 98.7 / 99.4 / 2.0 | 9 of 13 | MISSED | moving 0.1 to 4.8 |
| 04-big-domains | 503 | 100.0 / 100.0 / 0.0 | 98.9 / 97.2 / 3.4 | 99.9 / 99.6 / 1.4 | 100.0 / 100.0 / 0.0 | 1 of 8 | met | moving 0.0 to 14.0 |
| 05-tenants | 503 | 99.9 / 100.0 / 0.1 | 99.0 / 100.0 / 0.3 | 99.5 / 100.0 / 0.3 | 99.9 / 100.0 / 0.0 | 4 of 8 | met | settled 0.0 to 1.4 |
| 06-always-on | 503 | 99.8 / 100.0 / 0.6 | 98.2 / 100.0 / 0.8 | 99.3 / 100.0 / 0.8 | 99.0 / 100.0 / 0.4 | 4 of 10 | met | moving 0.0 to 1.9 |
| 07-thrifty-forwarding | 503 | 99.7 / 99.6 / 1.4 | 99.5 / 99.7 / 1.2 | 99.8 / 100.0 / 1.0 | 99.9 / 100.0 / 0.0 | 2 of 5 | met | settled 0.0 to 1.1 |
| 08-capped | 503 | 100.0 / 100.0 / 0.0 | 100.0 / 100.0 / 0.5 | 100.0 / 100.0 / 0.5 | 99.7 / 100.0 / 0.2 | 0 of 0 | met | settled 0.0 to 0.5 |
| 09-everything-on-offer | 503 | 95.1 / 100.0 / 0.8 | 93.8 / 98.5 / 1.7 | 95.7 / 98.9 / 1.7 | 98.8 / 100.0 / 0.0 | 10 of 14 | MISSED | moving 0.0 to 6.1 |
| 10-small-switches | 503 | 95.5 / 99.7 / 2.8 | 93.7 / 96.4 / 14.3 | 95.1 / 98.5 / 11.6 | 97.3 / 100.0 / 0.0 | 11 of 17 | MISSED | moving 0.0 to 22.0 |

## 9. The question for 1,000 cores, at the end of this work on speed

Orders, endings, the search's moves and the handling of an election have all changed since part 8. **What does the job take now, calm and when the leader loses power, and do its fronts meet the aims under three new seeds? How does the wide campaign's work compare with 0.8.0's on the same machines?**
That takes three runs of the ten, `wide-stages` alone under each release, and one run of three further campaigns. A third of the machines then judge the fronts.

The runs were of a wheel of `694a1064`. The fixed loop took 0.177 s at the median, against 0.165 for 0.8.0's runs. We made two runs of the ten and not three, to save machines once the first had shown the result.
In the second the leader lost power at 11 s, and [did not come back](bugs/copied-folder-is-lost-with-the-power.md). All 20 audits were exact, with no disagreement.

| Seed | 504 | 505, the leader | 0.8.0 | The limit |
| --- | --- | --- | --- | --- |
| The slowest of the ten, s | **95.4** | **100.3** | 82, and 106 with the fault | 73 and 76 for this work, and about 10 for what is needed |
| Core-seconds | 73,400 | 76,100 | 64,200 | 8,900 |
| Screens and bounds, with building | 36,900 | 39,100 | 39,700 with the next two | 5,600 with the next two |
| Proposals that were never saved | 3,200 | 3,500 | | |
| Proposing | 4,900 | 5,200 | | |
| Fine scores, and their number | 19,100, 31,100 | 19,700, 30,800 | 21,700, 38,500 | 2,000 |
| Finals | 4,300 | 3,700 | 2,900 with the orders | 1,300 |
| Orders, and their number | 5,100, 21,000 | 4,800, 20,200 | | |
| Workers' last screen: half, 90%, all, s | 74, 81, 88 | 81, 87, 93 | 67, 68, 72 | |
| Their last fine score | 80, 82, 88 | 90, 92, 97 | 71, 72, 73 | |
| Their last final score, piece or order | 89, 93, 95 | 93, 96, 100 | 77, 79, 82 | |
| Campaigns' last new wiring: half, nine, all | 43, 74, 75 | 46, 78, 85 | 34, 61, 67 | |
| Campaigns done: half, nine | 65, 89 | 67, 97 | 49, 81 | |
| A campaign's longest pause in saving, s | 4.1 | 5.4 | 13 with the fault | |
| A read: typical, slowest 1%, slowest, ms | 93, 605, 2,660 | 129, 3,643, 8,765 | 80, 445 | A round trip is 2. |

| Workers' cores, of 1,000, in seed 504 | Up to the 90% (93 s) | 10 to 20 s | 50 to 60 s | 80 to 90 s |
| --- | --- | --- | --- | --- |
| Building, keying and pricing | 80 | 143 | 46 | 1 |
| Screens and bounds | 356 | 625 | 294 | 6 |
| Fine and final scores | 251 | 10 | 505 | 152 |
| Orders | 53 | 2 | 45 | 1 |
| Proposing | 54 | 138 | 20 | 0 |
| Sending | 36 | 44 | 42 | 13 |
| Disk | 0 | 0 | 0 | 0 |
| Taken by the hosts | 16 | 19 | 16 | 8 |
| Waiting for a breeder to have tasks | **135** | 0 | 3 | **853** |
| Waiting for claims, an answer, a turn or the start | 22 | 19 | 29 | 0 |

**Why the last ones were last.** The cores were full until about 78 s, and the last machines were up to 30% slower than the median.

- **More work.** Teams 09 and 10 took 14,200 and 20,100 core-seconds, or 47% of the job. Their searches end at 75 s, since equal shares give them a tenth of the cores each until the others have ended.
- **Waiting for their own rounds.** Team 10's re-checks and 41 finals took another 21 s, the last 15 of them on a sixth of the cores or fewer.

Run together afterwards, `wide-stages` took 80 s and 37,500 core-seconds, `examples/16k.yaml` 41 s, `wide-groups` 40 and `hashed-planes` 24. Their audits had not ended when the machines were given back.
**0.8.0's work on `wide-stages` was not measured.** Its cluster could not form at first, since the loss of power had emptied its copied folder too. At the second try we took the first one's empty file for its result, and gave the machines back too soon.

**What the work on speed gained.** It took the job from 108,500 core-seconds and over 150 s to 73,400 and 95 s. That wins back four fifths of what the fixes had cost, and nothing beyond: the job is 14% dearer than 0.8.0's, on machines whose fixed loop was 7% slower.
Between parts 8 and 9 nothing was gained in all. Orders fell by 1,100 core-seconds, where timing them on one machine had promised 3,000, and the better search spent that on proposing. The pages on [re-checks](race-peers.md), [fine scores](cheaper-fine-scores.md), [bounds](bounds-and-outages.md), [orders](fewer-and-cheaper-orders.md) and [the search](whole-parts-and-pairings.md) have each change's gain alone.

**What stands in the way.**

- **Searching is 45,000 core-seconds, which is the whole budget.** A light team's wiring takes 18 to 29 ms and team 10's 105, with flat profiles. A third less needs looser bounds or a cheaper model of scattered jobs.
- **Fine scores are 19,000.** Fewer runs would save a third, but raise their noise by up to two fifths, and noise is already why teams 03 and 06 miss the aims.
- **Orders are 5,000,** the price of fronts at payable costs. About half are for the screen's front, which the promise of complete fronts needs.
- **Reads.** The nodes had only 7 of their 40 cores idle from 10 to 40 s, and sent 200 MB a second, nearly all of it whole fronts.

**The fronts.** Each seed's reference has the other seed, the best wirings known and 300 further re-checks for each run. Twelve of the 20 met the aims, **so these times do not count.** 0.8.0 had 36 of 50.
Team 10's overpay fell from over 30% to 6 and 20%, and team 01 is back above 99%. No front that missed said `settled`, and six of the twelve good ones did.

Triples are percentages: matched / matched near the fastest / worst overpay there.
| Campaign | Seed | Screen | Fresh fine | Confirmed | Against itself | Misses that stay | Aims | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 01-dense-ethernet | 504 | 99.8 / 100.0 / 0.0 | 98.9 / 100.0 / 0.0 | 99.4 / 100.0 / 0.0 | 98.3 / 100.0 / 0.0 | 5 of 10 | met | moving 0.0 to 3.1 |
| 01-dense-ethernet | 505 | 99.6 / 100.0 / 0.0 | 98.7 / 100.0 / 0.0 | 99.2 / 100.0 / 0.0 | 98.3 / 100.0 / 0.0 | 6 of 10 | met | moving 0.4 to 9.6 |
| 02-llama-spray | 504 | 100.0 / 99.9 / 1.1 | 99.9 / 100.0 / 0.3 | 99.9 / 100.0 / 0.3 | 100.0 / 100.0 / 0.0 | 1 of 1 | met | settled 0.0 to 0.7 |
| 02-llama-spray | 505 | 99.6 / 99.6 / 2.2 | 99.5 / 100.0 / 0.6 | 99.5 / 100.0 / 0.6 | 100.0 / 100.0 / 0.0 | 5 of 5 | met | moving 0.0 to 1.6 |
| 03-multiplane-experts | 504 | 99.4 / 99.7 / 1.5 | 97.6 / 99.7 / 1.3 | 98.8 / 99.8 / 1.0 | 99.0 / 99.7 / 1.5 | 6 of 12 | MISSED | moving 0.0 to 4.6 |
| 03-multiplane-experts | 505 | 100.0 / 100.0 / 0.0 | 97.3 / 99.5 / 2.8 | 97.9 / 99.8 / 2.4 | 98.9 / 99.7 / 1.2 | 9 of 13 | MISSED | moving 0.0 to 3.0 |
| 04-big-domains | 504 | 100.0 / 100.0 / 0.0 | 99.7 / 99.5 / 1.8 | 99.8 / 99.8 / 1.2 | 100.0 / 100.0 / 0.0 | 2 of 3 | met | moving 0.0 to 4.5 |
| 04-big-domains | 505 | 100.0 / 100.0 / 0.0 | 91.7 / 96.4 / 4.0 | 93.8 / 100.0 / 2.4 | 100.0 / 100.0 / 0.0 | 9 of 20 | MISSED | moving 0.0 to 3.2 |
| 05-tenants | 504 | 100.0 / 100.0 / 0.1 | 99.6 / 100.0 / 0.0 | 99.8 / 100.0 / 0.0 | 99.8 / 100.0 / 0.0 | 2 of 4 | met | moving 0.0 to 1.6 |
| 05-tenants | 505 | 100.0 / 100.0 / 0.0 | 99.7 / 100.0 / 0.0 | 99.9 / 100.0 / 0.0 | 99.9 / 100.0 / 0.0 | 1 of 3 | met | settled 0.0 to 0.5 |
| 06-always-on | 504 | 99.7 / 100.0 / 1.9 | 96.9 / 99.7 / 1.6 | 98.9 / 99.7 / 1.3 | 98.9 / 100.0 / 0.2 | 5 of 12 | MISSED | moving 0.0 to 1.7 |
| 06-always-on | 505 | 99.9 / 100.0 / 0.7 | 97.5 / 100.0 / 0.0 | 99.5 / 100.0 / 0.0 | 99.4 / 100.0 / 0.0 | 2 of 10 | met | moving 0.0 to 1.8 |
| 07-thrifty-forwarding | 504 | 99.9 / 100.0 / 0.9 | 99.8 / 99.8 / 3.7 | 99.8 / 100.0 / 0.9 | 100.0 / 100.0 / 0.4 | 2 of 3 | met | settled 0.0 to 1.2 |
| 07-thrifty-forwarding | 505 | 99.7 / 99.9 / 1.2 | 99.1 / 99.4 / 1.5 | 99.4 / 99.4 / 1.5 | 99.9 / 100.0 / 0.0 | 7 of 11 | met | settled 0.0 to 0.9 |
| 08-capped | 504 | 100.0 / 100.0 / 0.0 | 99.2 / 100.0 / 0.1 | 99.5 / 100.0 / 0.1 | 99.7 / 100.0 / 0.4 | 4 of 7 | met | settled 0.0 to 0.8 |
| 08-capped | 505 | 100.0 / 100.0 / 0.0 | 99.4 / 100.0 / 0.3 | 99.9 / 100.0 / 0.3 | 99.7 / 100.0 / 0.5 | 1 of 5 | met | settled 0.0 to 0.6 |
| 09-everything-on-offer | 504 | 99.2 / 100.0 / 0.3 | 97.3 / 99.4 / 1.4 | 97.6 / 99.7 / 1.2 | 98.8 / 100.0 / 0.0 | 10 of 12 | MISSED | moving 0.0 to 14.8 |
| 09-everything-on-offer | 505 | 96.9 / 97.8 / 2.4 | 93.4 / 92.2 / 3.0 | 93.6 / 93.8 / 3.0 | 99.3 / 100.0 / 0.5 | 18 of 20 | MISSED | moving 0.0 to 14.6 |
| 10-small-switches | 504 | 96.7 / 98.0 / 2.5 | 94.7 / 94.4 / 9.9 | 95.1 / 97.2 / 5.6 | 98.0 / 99.5 / 1.4 | 15 of 20 | MISSED | moving 0.0 to 13.3 |
| 10-small-switches | 505 | 97.4 / 96.0 / 9.4 | 93.2 / 83.9 / 19.6 | 96.2 / 88.7 / 19.6 | 97.2 / 100.0 / 0.4 | 12 of 20 | MISSED | moving 0.0 to 19.0 |
| 16k | 504 | 100.0 / 100.0 / 0.0 | 100.0 / 100.0 / 0.0 | 100.0 / 100.0 / 0.0 | 99.3 / 100.0 / 0.7 | 0 of 0 | met | moving 0.0 to 21.3 |
| hashed-planes | 504 | 98.2 / 99.1 / 1.5 | 97.6 / 98.2 / 1.6 | 97.6 / 98.2 / 1.4 | 94.9 / 100.0 / 0.4 | 15 of 15 | MISSED | moving 0.1 to 16.9 |
| wide-groups | 504 | 89.9 / 88.3 / 7.7 | 88.6 / 89.5 / 10.8 | 89.6 / 89.5 / 10.8 | 99.2 / 100.0 / 0.0 | 19 of 20 | MISSED | moving 0.0 to 25.1 |

**Team 04's 93.8% is new:** its five seeds under 0.8.0 had 99.7% or more, and the verdict's range did not hold it. Seed 505's front lacks 68 of seed 504's 688 members, mostly near $53M at a resilience of 0.6 to 0.7. Its own screen front matches 33 of those, so for half of them it had a match and did not keep it through the re-checks.
We suspect that [the screen underrates resilience there](bugs/underrated-resilience-hides-a-pick.md), and that the 12,500 re-checks of part 7 would have hidden that. We have not shown it, nor whether [the narrower rule for gaps](race-peers.md) is to blame. If it is, that saving must go or be mended.

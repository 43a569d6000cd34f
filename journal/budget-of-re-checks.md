# A budget for re-checks

## The problem

Ten campaigns of 100,000 made 519 to 2,440 re-checks, for up to 7,261 core-seconds. Two heavy ones spent about 1,000 of their first 2,000 on textbook builds.
One campaign's last re-checks took 9 s after its last screen. The aims are 900 core-seconds on average, 2,000 at most, and 5 s.

## Method

We recorded searches with exact screens, and made a bound of each result that the front of its time dominated. Real bounds are more optimistic than these.
Rules were replayed with the screens spread over 40 s, and with real fine scores. The reference is the front of every fine score known: a random sample
that favours the front and the fast end, and all that any rule chose. A replay is chaotic, and half a point means little.

## Fewer re-checks

Cells give re-checks, the share of the front matched, and that near the fastest.

| Rule | Team 01, 30,000 | Team 03, 10,000 | `256-hashed`, 2,566 |
| --- | --- | --- | --- |
| The earlier waves, with every screen exact | 1,190, 100%, 100% | Not run | 519, 99.5%, 100% |
| The same, blind to bounds | 1,060, 99.5%, 100% | Not run | Not run |
| **Failed:** only a cover of the screen's front | 236, 88.5%, 98.4% | 477, 94.6%, 97.3% | |
| **Failed:** a price of 0.4% near the fastest, and no widening of errors | 639, 98.9%, 100% | 671, 98.5%, 97.8% | |
| Prices that follow the work, with three quarters of the tolerances near the fastest | 791, 99.5%, 100% | 821, 99.1%, 98.7% | |
| The same with a half | 815, 99.0%, 100% | 892, 99.4%, 99.1% | 354, 98.6%, 100% |
| **Chosen:** the same, and early waves screen the bounds that may matter | 857, 99.2%, 100% | 932, 99.4%, 99.1% | 438, 99.1%, 100% |

The chosen rule took 326, 746 and 51 core-seconds. Both failed rules overpaid by over 3% on team 03.

A price alone does not limit a campaign whose stages disagree widely, so the band also stops at 600 s of counted work, and a question's challengers at 100 s.
The cover and the finalists are promised, and have no limit. Counted work was 0.8 to 1.2 times the processor time over a campaign's re-checks.
It is saved in the result, so that a breeder, a server and a folder's reader agree on the cap.

**Wrong guess:** that the band would need most bounds. It loses only half a point without any, since the wirings that were once on the front lie all along it.

## Choosing costs less

| Team 01 | Breeder's seconds | Longest pause, s |
| --- | --- | --- |
| Before | 2.5 | 0.42 |
| Only screens are candidates | 1.3 | 0.21 |
| The regression takes a sample of 500 scores, and waves are fewer | 0.5 | 0.12 |
| With up to 8,000 bounds a wave | 0.7 | 0.16 |

Inverting the kernel's matrix had been a third of it. We had planned to cut a wave into slices between the breeder's steps, and at this size did not.

## Ending sooner

This was [changed again](ending-a-campaign.md) after a run on 320 cores.

Waves began at 75% of the budget, and went on one after another from 97%. The own question began only after the last. Now waves begin at 60%, and after the last screen only
a full wave is followed by another. In the replays the last wave ended 1.1 and 1.9 s after the last screen, where waves that went on took 4.6 and 9.3 s.

**Failed:** planning the own question again whenever its last round was in. The search keeps adding challengers, so the plan never reached the finalists before the end.
Its rounds now go out at fixed shares of the budget, each skipping the stages before it.

Textbook builds wait for the first wave. Where re-checks are dear, only each family's fastest is re-checked, with the three best for a question, since the report shows no others by name.

## A whole search

One `run` of team 01 with 100,000 evaluations, on three cores and resumed once, saved 91,214 bounds and 9,642 screens, of which 856 followed bounds. Its 1,360 re-checks took 327 core-seconds,
and its 30 finalists 102. So starting early costs about a dozen finalists. After the last evaluation came three rounds: 39 screens, 66 re-checks and 9 finalists. Their time on many cores was not measured.

A later question with a power limit took 195 screens, 97 re-checks and 17 finalists, and left out no challenger. About 20 s of it, on busy cores, was neither scoring nor divisible: reading
the log in the client and again in the server, starting the worker, and writing the files. The server's reading now overlaps the worker's start.

The cap on challengers binds there: over 2,000 are left out of a question with no filter. Three times the challengers and twice the rivals found a pick that was 0.13% better under fresh draws
at 35,000 a GPU, and the same pick at 10,000. They took 153 and 244 core-seconds, for 32 and 86, so the cap stays.

**Heavy campaigns probably still miss 2,000.** A `run` of team 09 with 4,000 evaluations was stopped at 63%. Its first 161 re-checks had taken 666 core-seconds, or 4.1 each, with 68 more queued.
That is nearly three times the frozen wirings below. At that price a cover of 400, the challengers and 30 finalists would take about 2,500. The cover, with its promised quarter of the tolerances, is the next thing to cut.

## A cheaper fine stage

The profile is flat: replays are 27 to 39%, routing a quarter, and hashing and pacing the rest. These are 51 wirings near the fastest of eight teams, against their final scores.

| Seconds | 01 | 03 | 04 | 05 | 06 | 08 | 09 | 10 | Step's miss, root mean square |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 0.26 | 1.53 | 0.41 | 0.31 | 0.63 | 0.91 | 3.05 | 3.60 | 0.26% |
| **Failed:** the changes below, with 6 draws shared by weight | 0.20 | 1.25 | 0.18 | 0.19 | 0.39 | 0.49 | 1.78 | 3.18 | 0.28%, and three times as much on team 01 |
| **Chosen:** with 12 | 0.23 | 1.13 | 0.21 | 0.31 | 0.39 | 0.41 | 1.47 | 3.13 | 0.22% |

That is 1.5 times, on a machine where equal runs differ by a fifth. With the earlier 3.2 it makes about 4.7 times 0.5.0's speed, short of the aim of 5.5.

| Change, by itself | Gain | Cost |
| --- | --- | --- |
| No replay where pacing is within 0.5% of a lower bound, over the root of the run's weight | 10 to 60 ms of nearly every dense packed or drained run | Those replays corrected under 0.1% |
| The last resort's work scales with the effort too | 0 to 70% of a scattered replay, and a tenth of team 09 | Up to 1% of a run that weighs 0.03 |
| Draws by weight, and other draws for each workload | Up to two thirds of the further draws, where workloads are many | One wiring of team 04 is 4.6 errors off, which is about 0.2% |
| **Failed:** the drained run borrows the packed one's correction | A sixth | On team 09 the two were -28% and -12% |
| **Failed:** a fifth of the replays' effort | Up to a half of a replay | 1 to 1.5% of a run on teams 08 and 09 |

What is left on team 10 is routing and hashing one scattered all-to-all, 42%.

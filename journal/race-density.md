# A denser fine front, and what held up an ending

## The problem

By screens the whole job's fronts matched 98 to 100% of the reference, but by fresh fine scores only 93 to 99%. We suspected luck: a good wiring that a rival's lucky score pushes off the front.
Team 09 also ended 47 s after its last new wiring, and the job made 49,000 fine scores.

## What the race lost

Each front was held against the fresh scores of its own members and of 800 to 1,600 more of its screen's front. Those are raw figures, so they include the judge's own noise. The aim is 99.5%.

| Team | 01 | 03 | 06 | 09 | 10 |
| --- | --- | --- | --- | --- | --- |
| Own log matched, %: seeds 403, 404, 405 | 99.3, 99.4, 99.3 | 99.1, 98.9, 99.4 | 99.7, 99.5, 99.8 | 99.4, 99.8, 99.7 | 99.2, 99.2, 99.0 |
| The pooled reference matched, seed 403 | 97.9 | 97.3 | 98.1 | 95.9 | 93.3 |
| If every re-checked wiring counted, at its estimate | 98.2 | 97.5 | 98.3 | 96.2 | 94.0 |
| If every screened one did too | 98.7 | 97.9 | 98.4 | 97.7 | 95.0 |

**Luck was the smaller part,** at 0.2 to 0.7 points. The race met its own aim: by estimates it matched 99.8 to 100% of its log at 85% of the tolerances. But that left 15% for the wirings that the search never found, and two thirds of those lead by 1.0 to 1.3 tolerances.
The last row is about the most that any race can gain. The rest is the search's: none of team 10's seven worst overpays was in its log, nor was anything that would have matched six of them.

## Options for the front

The real planner was replayed on seed 403's logs. A score that a log lacks was drawn from its estimate and error. The rule of the largest gap was off, since its thousands of scores hide the rest. One replay varies by about 0.3 points and 5% of its scores.
Cells are fine scores / percent of the pooled reference matched.

| Option, by itself | 01 | 03 | 06 | 09 | 10 |
| --- | --- | --- | --- | --- | --- |
| Before | 2,388 / 96.9 | 3,917 / 97.3 | 3,339 / 98.7 | 2,978 / 95.6 | 2,014 / 93.6 |
| The cover of the screen's front at 0.4 | 2,418 / 97.4 | 3,945 / 97.5 | 3,538 / 98.7 | 3,146 / 97.2 | 2,258 / 94.0 |
| An aim at 0.4, for misses with a chance of 40% | 2,511 / 97.9 | 4,074 / 97.9 | 3,239 / 98.7 | 3,104 / 97.0 | 2,256 / 94.3 |
| That aim only from 90% of the search | 2,356 / 97.4 | 4,039 / 97.8 | 3,544 / 98.7 | 3,643 / 97.1 | 2,434 / 94.2 |
| The cover, and an aim at 0.3 | 2,945 / 98.2 | 4,254 / 98.2 | 3,569 / 98.7 | 3,723 / 97.5 | 2,608 / 94.2 |
| The cover, and an aim at 0.2 | 2,994 / 98.4 | 4,975 / 98.2 | 4,060 / 98.8 | 4,612 / 97.5 | 3,119 / 94.4 |
| **Both at 0.35, with the bounds' rule below (chosen)** | 2,308 / 98.1 | 3,993 / 97.9 | 3,485 / 98.8 | 3,077 / 97.2 | 2,314 / 94.6 |

The new aim counts only likely misses, as thin tails at so close a tolerance would call for most of the log. It holds from a budget of 10,000. We did not try it on shorter searches.

Two campaigns that it was not tuned on then ran with real scores, at that least budget. The sparse race was replayed on the same logs. Cells are sparse / dense, by fresh fine scores.

| Campaign and seed | Fine scores | Own log matched, % | The other seed matched, % |
| --- | --- | --- | --- |
| `320-dual-ports`, 1 | 545 / 626 | 98.8 / 100 | 96.6 / 97.7 |
| `320-dual-ports`, 2 | 629 / 598 | 100 / 100 | 100 / 100 |
| `256-hashed`, 1 | 1,540 / 1,469 | 99.5 / 99.8 | 93.8 / 95.1 |
| `256-hashed`, 2 | 1,691 / 1,558 | 100 / **99.2** | 94.6 / **94.1** |

## Team 09's ending

The workers' records and the log's positions gave this. Our guess, two BCube builds, explained two thirds.

| Seconds | What it waited for | Change |
| --- | --- | --- |
| 72 to 85 | 2,800 fine scores, on a full cluster | |
| 85 to 96 | **One fine score,** counted at 1 s, that took 18 s on a slow host. After a round that asked for nothing, the next waited for every score that was out. The breeder also moved then. | The next round is due once a quarter of the most that were out are left. |
| 96 to 119 | Two BCube builds' fine scores. Their bounds were saved at 35 and 41% of the search, their screens were asked for at 60% and took over 20 s, and the fine scores came after those. | In a long search, a leading build that is a bound gets both at once, as soon as it is saved. |

The two changes were not timed apart, since replays have no slow hosts.

## The work

At the end of each log we counted the re-checked wirings that the promise of the largest gap still names.

| Team | 03 | 04 | 06 | 07 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| Fine scores | 7,015 | 8,071 | 15,847 | 5,081 | 4,441 | 2,911 |
| Named by the promise at the end | 3,542 | 6,854 | 12,677 | 1,189 | 1,536 | 635 |
| Of those, twins that differ only in idle links | 148 | 1,102 | 570 | 594 | 17 | 91 |

So little is wasted on a bar that moves. The twins were bounds that got their fine scores beside their screens, which would have ruled them out.
A round now hurries at most 100 bounds. With 12, replays of teams 04, 07 and 09 made 13, 17 and 9% fewer fine scores, and their endings changed by -4, +3 and +3 s. The larger number lets a last small round go at once.

Team 06's gap is set by two of the 13,726 wirings near its best: 4.1 and 3.6% under the later model, where the next of the worst twelve has 2.0%. Both have leaves folded 32 times, and packed screens that are 5% too slow. Only the screen can mend that.

A plan for finalists worked out the same shortlist up to three times, and again in each round. Keeping it took a later plan from 1.4 to 0.75 s at 15,800 fine scores, and from 0.41 to 0.23 s at 4,400.

**The roofline** is one score for each member of the ten fronts, or about 7,400 core-seconds at the logged costs. A third to a half of the front's re-checks become members. The promise adds about 10,000.

## The next whole job

Seed 406 ran `03b7d371` on 1,000 slower cores. The search, the screen and the fine stage had all changed too, so these gains are not the race's alone.

| Team | 01 | 03 | 06 | 09 | 10 |
| --- | --- | --- | --- | --- | --- |
| Own log matched, raw, % | 99.7 | 99.9 | 99.9 | 99.9 | 99.8 |
| The reference matched, confirmed, % | 99.8 | 99.8 | 99.5 | **97.9** | **96.2** |
| Fine scores | 3,170 | 3,633 | **16,090** | 4,152 | 3,348 |

The first row has only the screen's front as its wider check, of which a denser race leaves less to find. The job made 43,500 fine scores in 30,700 core-seconds, so the aim of 16,000 is far off. Team 09 was done at 90 s.
One wiring again set team 06's gap, of 4.1%, and 14,100 wirings lay within it. A later screen gives that wiring 3.0%. Gaps of 3, 2 and 1.5% would name 9,800, 5,500 and 2,600.

## What failed, and wrong guesses

- **An aim on overpay at half the tolerances** cost 10% more scores, and up to 55% with thinner tails. Against the reference it gained nothing on teams 03, 06 and 10. Team 01's worst overpay is at the most resilient edge, and stayed over 13% in these replays, though none of three real runs had over 0.7%.
- **Starting at 75% in place of 60%** saved 0 to 10% of the scores, and made endings up to 9 s longer.
- **Finalists from 93% in place of 80%** saved 13% of them, or about 400 core-seconds a job. A campaign that runs alone passes those 7% in a second, and would wait for them. It was not kept.
- **Dropping the close aim near the fastest** saved under 5%.
- **A stopped run** cannot stand in for a challenger's fine score, since the promise names that score. A proven floor could, but the only one is far below the screen.

## A later question

One question on a folder of `examples/16k.yaml`, with 10,000 evaluations, took 24 s on eight shared cores.

| Step | s |
| --- | --- |
| Imports, and a plan from the files | 1.7 |
| The service's start, of which loading and proving the worker's kernels is nearly all | 5.7 |
| 108 screens and fine scores, and then 22 final scores and orders | 14.2 |
| Writing the files, and stopping | 2.5 |

So 10 s go before any score, and on a folder the aim of 10 s cannot be met without a worker that stays. A running service has only the third row.

## Left to try

- A second fine score for members whose error passes the tolerance. It could gain 0.2 to 0.7 points, but a front is defined by each wiring's one score.
- Fewer seeds for a future: 400 of them cover the whole front, though only its pick is asked for.

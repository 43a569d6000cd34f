# The race's ending, and what its promises cost

## The problem

On 1,000 cores, campaigns took 11 to 52 s from their last screen to `done`. The aim is 5 s, and 15 s on teams 09 and 10. Between 42 and 90% of the light teams' fine scores were saved after the last screen, though the race starts at 60%.

**The roofline.** While the cluster is full, the order of the work does not matter. What counts is the last campaign's chain, in which most cores idle.
Its last wirings always call for some re-checks, so the shortest chain is a plan, a fine score, and a plan: about 2.5 s. One more round of finalists adds 3 to 6 s.

## How it was measured

`validation.replay` ran the real planner over seven logs of 100,000 wirings, with stand-in scores as [before](race-chain.md). A search took 20 s, or 40 s on teams 09 and 10, and a trip 0.3 s. Plans took their processor time on a busy machine.
One replay's ending varies by about 3 s, and its re-checks by 5%. Fronts and picks were judged with real scores.

## The links, and what each change gains

| Link | Change | Gain |
| --- | --- | --- |
| A worker holds one re-check for each evaluator, and each waited 2 to 4 s behind its campaign's screens | They go first, unless the team is in debt | In a `run` of team 01 they went from a tenth of the cores to about half, judging by the rates of results. |
| Finalists came in up to nine rounds, nearly all for "To spend more" and for the cheapest usable wiring | A round looks ahead to what its finalists would need next, if each came out 1.5 errors worse. "To spend more" counts only wirings that would buy more even then. | Team 01: from 7 to 9 rounds after the last fine score, to 1 or 2 |
| A bound's screen, a plan, and then its fine score | Tight bounds, probes and the next 12 get both at once | One link less in each round. It replaced the planner's follow-ups. |
| The question asked again for what was already out, and so put off its finalists | It counts only new keys, and plans whenever the front has | Finalists start at about 90% of the search. Not timed apart. |
| The front's risk fell under 1, and woke again | From 97% of the search, a round goes down to 0.25 | About one round less, for 5% more re-checks |
| Each plan tested every wiring's hopes | One with no hope waits until the re-checks have grown by a tenth | 0.20 to 0.11 s a plan |
| The question's lists | Fewer passes over them | 0.29 to 0.24 s a plan |

| Team | 01 | 03 | 05 | 06 | 07 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| Ending before, s | 19 to 24 | 10 | 7.7 | 21.5 | 8 | 5 to 10 |
| After | 5.2 | 7.7 | 5.4 | **20** | 4.6 | 7.8 |
| Fine scores before | 2,100 | 2,900 | 2,650 | 9,200 | 3,950 | 2,330 |
| After, with the rules below | 2,330 | 3,400 | 3,200 | 9,530 | 3,980 | 3,760 |

Team 06's ending is its 6,000 challengers on 300 cores. Team 09 ended in 4 s, but with scores at half their logged work, so it has no figure to compare.

## The promises of 0.7.0

The words of `settled` in the guarantees are as strong as they were. But two rules that they link to had gone, and are back:

- The best 60 screens within the gap, or within 1%. That costs under 25 scores a team.
- A wiring is a challenger if it would win by shedding as much of its delay as any re-checked one has.

**These rules are now the whole job's largest cost.** They go by the largest of thousands of gains, and tens of thousands of wirings lie within a few percent of the best. In the next run on 1,000 cores, ten campaigns made 81,000 fine scores in 37,500 core-seconds, and the job took 124 s. With another seed and with faults they made 47,000.

| Team | Largest gap, % | Wirings within it | Within the third largest | Within the largest part shed | Within the third largest |
| --- | --- | --- | --- | --- | --- |
| 01 | 10.2 | 27,386 | 12,840 | 5,980 | 2,110 |
| 03 | 1.4 | 253 | 199 | 3,556 | 334 |
| 04 | 2.7 | 7,140 | 934 | 758 | 554 |
| 06 | 4.2 | 12,555 | 4,730 | 7,423 | 3,382 |
| 09 | 1.3 | 985 | 861 | 0 | 0 |
| 10 | 1.9 | 616 | 280 | 634 | 440 |

Each largest gap is of a wiring that screens 4 to 21% behind the fastest. Team 01's was one unlucky drained draw in the screen, which a second draw now has to confirm. The others were taken for a fine score's luck, wrongly: see below.
Each further re-check is another chance of a larger gap, so the rule feeds itself. At 29,640 fine scores, plans take many seconds too.

Three rules were weighed on those logs. The second had real final scores.

| Rule | Wirings owed on team 03 | 04 | 06 | Verdict |
| --- | --- | --- | --- | --- |
| The largest gain by a fine score, as in 0.7.0 | 3,556 | 7,140 | 12,750 | Kept |
| An outlier first gets a final score, by which its gain is measured (`experiments/outliers`) | 3,501 | 6,945 | 15,464 | No gain, for 1, 4 and 17 more finalists |
| Those same outliers are left out | 412 | 586 | 1,746 | It promises less than 0.7.0, so it is not built |

The final scores bore the largest gains out, so they are errors of the screen. On teams 03 and 06 they are in a packed step, and on 04 in a scattered one. Those final scores are of a slightly later simulator than the logs.

In that run the race still did little before the last screen: 450 to 1,300 fine scores on the six teams above. One cause was a breeder that fell behind its log.

## Fronts

A front was held against the best of its own log's re-checks by their estimates, under one fresh draw. Each miss was then tried under six more, with its three nearest rivals.

| Campaign | Matched, before | After |
| --- | --- | --- |
| Team 01, 100,000 | 100% of 512 | 100% |
| `320-dual-ports`, 10,000 | 100% of 172 | 100% |
| `256-hashed`, 10,000 | **98.4%** of 365 | **98.1%** |

Of six misses on `256-hashed`, four were re-checked and pushed off the front, at 1.2 to 1.4 times the fastest step. A fine score's luck there is 0.5 to 1.3%, against a tolerance of 0.5%.
Only a second score of the front's members would mend that, and a front is defined by each wiring's one fine score. That was wrong: [these jobs lacked draws](bugs/luck-pushes-wirings-off-the-front.md).

## Picks

`validation.regret` asked 41 questions of runs of 10,000, with the best 300 of each band, or 200 on team 01.

| Campaign | Questions | Worst regret |
| --- | --- | --- |
| `320-dual-ports` | 41 | 0.03% |
| `256-hashed` | 41 | 0.15% |
| Team 01 | 10 | 0.16% |

Seventeen finalists of teams 01, 03 and 06 were scored again under fresh draws. Their luck was about 0.1%. The largest differences, of 0.32 and 0.42%, were of wirings 6 and 16% behind the fastest.

## Later questions, futures and the time left

`python -m benchmarks.questions` runs `examples/16k.yaml` with 10,000 evaluations on 32 cores. These are three runs of each, on a host that was sometimes busy. Most were cut off before their what-if ended.

| | Before | After |
| --- | --- | --- |
| The run, to `done`, s | 41, 63, 68 | 51, 56, 66 |
| Its fine scores | 1,058 to 1,559 | 1,356 to 1,812 |
| A later question, s | 18 to 27 | 18 to 32 |
| One future, s, in one run each | 37.5 | 43.8 |
| Forecasts within a factor of two | 26 of 27 | 27 of 27 |

**None of those times gained.** They are bound by work, which the restored rules add to.
A question on a folder spends its first 10 s in reading it and starting a service, and about 3 s in writing it again. So its scores take 5 to 11 s on a quiet host. A future makes 365 to 430 fine scores and about 20 final ones, which is 17 s of these cores.

A what-if read each campaign's whole log twice a round, for up to 17 campaigns at once. It now weighs the evidence that questions keep, of at most four of a team's campaigns at a time, and rates only the screens of wirings that some future has re-checked.

## What failed, and wrong guesses

- **Counting only the returned front's members as matches** (`d0e09100`). A like wiring was to take the place of one that luck had pushed off. Team 01's stand-in scores gained up to 0.3 points, for up to 60% more re-checks. With real scores, team 01 had nothing to gain, and `256-hashed` stayed at 98.1 to 98.4%. The stand-ins had too much luck.
- **Looking ahead at first tripled the finalists,** to 60 on team 10. Each supposed finalist that bought nothing counted as a failure, and so called for more.
- **Taking the scatter of earlier finals as a supposed one's error** made "To spend more" 11% dearer in a test. Only its luck counts.
- **"The race is late because its rounds are small."** Replays, which have no workers, showed none of the real cause. Progress lines did: 10 re-checks every 5 s.

## What stands in the way

- The largest gap, as above. While the promise holds, only a screen that is never far too slow can narrow it. [It now goes by a wiring's peers](race-peers.md).
- A plan takes 0.5 s at 2,300 fine scores and grows in proportion. Hearing takes 75 µs a result.
- One long score can end the job. Team 09 waited 20 s for two fine scores of BCube, which take 40 core-seconds and are counted at 2. Their screens take 20, and came first. [They now start at once](race-density.md).
- A future races its whole front and its whole shortlist, as `done` promises, though only its pick is asked for.

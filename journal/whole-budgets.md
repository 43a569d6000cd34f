# Fronts and picks on whole budgets

These two commands measure the aims on teams 02, 03 and 10, and on three campaigns that were written before the tuning and not run until after it. They share their runs and scores, and resume.

```sh
python -m validation.fronts FOLDER
python -m validation.regret FOLDER
```

**Only a part has been run.** Team 03 takes about 12,000 core-seconds a seed, and team 10 had not ended after 27,600.

## Fronts

Each is a lone `run` of 100,000 evaluations. Team 02 and `3k-two-tenants` had the scores of `974b1840`. Their search was today's, but its aligned wirings were mixed into the list, where they now follow it.
And a put-off wiring earned half of the allowance for returns. It now earns 0.4, since the larger allowance had taken returns past their ration in `tests/search/test_allowances.py`.
Some seeds had eight evaluators, and so two copies of the proposer. Cells are the worst seed's [triple](finding-families.md), against the other seeds.

| Campaign | Seeds | Wider re-check | Screen | Fine | Verdicts |
| --- | --- | --- | --- | --- | --- |
| Team 02 | 2 | 800 | 100 / 100 / 0.3 | 100 / 100 / 0.6 | Both `settled` |
| `3k-two-tenants` | 3 | 2,000 | 100 / 100 / 0 | 100 / 100 / 0 | All `settled` |
| Team 03, in [a replay](finding-families.md#screen-fronts-of-team-03) | 1 | None | 98.5 / 99.0 / 12 | 97.8 / 97.9 / just over 3 | |
| Team 10 | 0 | | | | |

The first two had no miss to confirm by final scores. Team 03's misses were not confirmed.

These were run at `731e70bc`, with 1,500 wider re-checks, or 600 for team 03. Up to five misses of each got final scores.

| Campaign | Seed | Screen | Fine | Misses that stay | Verdict | Re-checks | Core-seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `4k-experts` | 1 | 97.8 / 95.4 / 23 | 99.6 / 99.2 / 1.9 | 2 of 5 | `moving` | 4,900 | 2,400 |
| | 2 | 99.6 / 99.5 / 4.5 | 99.8 / 100 / 0.5 | 1 of 3 | `moving` | 6,000 | 2,700 |
| | 3 | 99.5 / 99.0 / any | **98.7** / 99.5 / 1.7 | 4 of 5 | **`settled`** | 5,900 | 2,600 |
| `6k-deep-pipeline` | 1 | 100 / 100 / 0.7 | 99.8 / 100 / 0.2 | 1 of 3 | `moving` | 8,900 | 2,600 |
| | 2 | 100 / 100 / 0 | 99.9 / 100 / 0.8 | 0 of 1 | `moving` | 8,900 | 2,500 |
| | 3 | 100 / 100 / 0.5 | 100 / 100 / 0.6 | None | `moving` | 8,800 | 2,500 |
| Team 03 | 1 | 99.3 / 99.5 / 20 | **97.6 / 98.5** / 3.0 | 2 of 4 | `moving` | 11,800 | 12,100 |
| | 2 | 98.3 / 97.2 / 5.7 | **98.5** / 99.6 / 2.0 | 2 of 4 | `moving` | 12,400 | 12,400 |

**Team 03 still misses the aims,** and says so. Both seeds also reached the old limit on their picks' re-checks, which alone would have kept them from `settled`.

Of the other six fronts, five met the aims, but **all six verdicts were wrong.** That showed two bugs, which are fixed. So these campaigns are no longer held out.

- The `settled` one had [too few re-checks at its cheap end](bugs/settled-front-misses-its-cheap-end.md). A new whole run of that seed with the fix has 99.7 / 99.1 / 1.7, and says `settled`. The other two still meet the aims against it.
- The pipeline's were `moving` only because [a limit ended their picks' re-checks](bugs/own-pick-ends-provisional.md). With the fix, a fourth seed settled its pick. It was extended to do so, and so [said `too_short`](bugs/successor-forgets-what-was-tried.md), which is fixed too.

The other two each had late finds in one family, and that is unchanged.

### Team 10, unfinished

One seed ran on 2 to 14 cores, with the scores of `b33ae080`, and was resumed twice. **It was stopped for want of time, at 94,966 evaluations and 2,597 re-checks,** so it has no returned front, verdict or pick.
Screens had taken 10,900 core-seconds, unsaved tries 1,700, proposing 400, re-checks 13,400 and 17 finalists 1,200. A re-check takes 5 s, so as many as team 03's would take 60,000. The status's estimate did not allow for that: it said under 8 minutes "before the last re-checks" for most of the last 20.

There was no other seed and no wider re-check. The reference is the 1,765 wirings that earlier searches left in `benchmarks/fronts`, scored again.

| At the stop | Reference front | Triple |
| --- | --- | --- |
| Screen front | 1,689 | 99.6 / 99.5 / 7.7 |
| Fine front | 188, from a random 194 of those wirings | 99.5 / 97.4 / 1.1, which is one miss |
| The kept wirings, against its screen front | 5,005 | 93.8 / 98.1 / 9.7 |

That reference is weaker than another seed, as the last row shows, so the first two flatter the run. No miss got final scores.
It stood at `moving`: its first half matched 97.7% of its screen front, and 478 put-off wirings could still have extended that.

### Team 03's misses

The guess was that the re-checks had passed over wirings in the run's own log. That holds for one miss in 57.

| The missed wiring was | Seed 1 | Near the fastest | Seed 2 | Near the fastest |
| --- | --- | --- | --- | --- |
| Screened, and not re-checked | 1 | 1 | 0 | 0 |
| Only a bound | 5 | 3 | 0 | 0 |
| Never found, though the screen front matches its screen | 18 | 5 | 18 | 2 |
| Never found, and unmatched on the screen too | 12 | 0 | 3 | 0 |

Thirty-five are over twice as slow as the fastest, and have side links. Their fine steps have errors of 2 to 4%, against a tolerance of 0.5%, so the reference holds the other seed's lucky draws. Half of the sampled misses went at `final`. None leads by more than 2.4 tolerances, and 48 by under 1.5.

Could more re-checks have matched the third row? Each of 35 of them had its eight nearest unchecked screens re-checked, and 11 were then matched. That gives 98.2 / 99.2 / 2.7 and 99.1 / 99.6 / 2.0.
Those 280 were chosen with hindsight, and the first seed still misses. So there is no small cure in the re-checks, and nothing was changed.

### A verdict that discounts noise

This was tried on the saved runs, and **not kept.** Each member of the last front is made worse by a share of its fine score's standard errors, before the first half must match it. A screen takes the errors of the nearest re-checked wiring.

| Share of the error | Whole runs with good fronts passed, of 6 | With team 03's, of 2 | Good prefixes passed, of 39 | Bad prefixes passed, of 41 |
| --- | --- | --- | --- | --- |
| None, as today | 4 | 0 | 22 | 7 |
| A quarter, or half | 6 | 0 | 33 | 10 |
| All | 6 | 0 | 33 | 13 |

The whole runs are three each of `4k-experts` (with its third seed's rerun) and `6k-deep-pipeline`. Only their fronts' stillness is judged.
On them alone the discount looks right. But with all of the error, both of team 03's fine fronts pass, and only 1 and 3 members of their screen fronts hold the verdict.
And on those eight runs' prefixes, in steps of a tenth, even a quarter passes three more bad fronts of `4k-experts`. One matches 98.2%, and another overpays by 55%.

**Today's rule passes seven bad prefixes too,** all of `4k-experts`. Five are one seed's overpay of 3.9%, from 50,000 evaluations to 90,000. The other two are another's of 55 and 12%, at 40,000 and 50,000. In both seeds the search later closed the gap by itself.
A prefix is only an estimate of a shorter run: its unchecked members count at their likely fine scores, and it may still have owed neighbours. Its reference is the other seeds' fronts, with no wider re-check.

Three real runs of `4k-experts` then had 50,000 evaluations each, at `9a621ba2`, with no wider re-check. Two misses of each got final scores.

| Seed | Screen | Fine | Misses that stay | Verdict |
| --- | --- | --- | --- | --- |
| 1 | 99.5 / 98.7 / any | 99.7 / 99.2 / **34** | 0 of 2 | **`settled`** |
| 2 | 100 / 100 / 0.5 | 99.0 / 99.2 / **5.8** | 0 of 2 | `too_short` |
| 3 | 99.8 / 100 / 0.2 | 99.1 / 99.8 / 1.0 | 1 of 2 | `moving` |

So by fine scores, **a front that misses the aims said `settled`.** Its worst overpay went with final scores, as did the second seed's. The rule was not changed.

## Regret

Each is the first seed's own question and the first of its 40 others, against all the seeds' wirings. Time ran out there, on team 02 in a question that had taken five minutes.
The reference had every seed's re-checks, but only the best 300 of each band (`--widest 300`).

| Campaign | Questions | Worst regret | The next |
| --- | --- | --- | --- |
| Team 02 | 12 | 0 | 0 |
| `3k-two-tenants` | 32 | 0.46% | 0.09% |
| `4k-experts` | 41 | 0.11% | 0.08% |
| `6k-deep-pipeline`, its fourth seed | 1 | 0 | |

The last two had the best 1,000 of each band. On `4k-experts` the median question took 90 core-seconds, and the dearest 2,300. Two with limits on resilience needed 10,000 and 18,600 fine scores, which is two and four requests.
Its second seed's own pick had no regret. The other seeds, and teams 03 and 10, are unmeasured.

## Left to try

- Three whole seeds of each campaign with both fixes, and one of team 10 to its end.
- For team 03, breeding on fine scores among the slow wirings with side links, and a reference that is scored again with fresh seeds.
- A floor on the step for each bandwidth a GPU, so that one rare error makes fewer challengers likely.
- [What is left for the search itself](finding-families.md#left-to-try).

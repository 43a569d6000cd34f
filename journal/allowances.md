# Allowances of counted work

## The problem

On heavy campaigns the search spent seconds each on wirings that were never promising. Three of ten unseen campaigns cost 0.4, 0.9 and 7.7 s a screen, and one wiring
held another campaign at 99,999 for five minutes.

## Earlier trials

These ran 0.5.0 for 1,800 s of one core, with three seeds, on five heavy campaigns. Each figure is the worst seed's share of the pooled front.

| Policy | Matched | Fault |
| --- | --- | --- |
| Screen every proposal | 15 to 51% | |
| Admit an expensive kind by what it has gained | 15 to 91% | There are 400 to 4,000 kinds, and trying each once uses the time |
| A random allowance with a long tail, against the evaluator's forecast | 80 to 99% | It forgets what it drops. On two campaigns every seed stopped at 85% or 91% near the fastest. |
| A flat cap, judged from those runs | | Wirings within 0.2 s match only 86% near the fastest on one campaign |

## The design

`search/allowances.py` keeps the forecast and replaces chance by a queue. Every proposal gets a base allowance, and 3 s times its niche's mean gain. One that needs more is kept with its
best case. Reviews drop those that the front dominates, and spend a credit on the rest, by expected gain over work. No wiring is too expensive in principle: the credit may go into debt.
Only the budget that is left limits it, so that nothing long is begun at the end. The base rises while over 40% of proposals are put off, so a campaign whose wirings are all expensive still runs.

The promise `nothing_left_out` had to change. It still holds for textbook builds and users' designs. The search's own proposals may stay put off, and are counted in the status.
A successor first got only the 256 fastest, from the bookmark. That [broke the promise](bugs/new-breeder-forgets-put-off-wirings.md), so all are now stored.

## Figures

Old and new ran in turn on 32 idle AMD EPYC cores, with seeds 21 to 23, which were not used in tuning. Both had the same evaluator, with bounds, so none of this gain is the evaluator's.
"Old" is 0.5.0's proposing with no allowance. "New" also has [the other proposals](composition.md), which were not measured apart on these campaigns. Both dropped a screen after 10 s, which flatters the old.
The reference pools the six runs. Cells have the worst seed and the mean.

| Team, core-seconds | Search | Evaluations | ms each | Matched | Near the fastest |
| --- | --- | --- | --- | --- | --- |
| 10, 1,000 | Old | 2,762 to 3,500 | 289 | 26.5% (41.4%) | 5.6% (33.2%) |
| | New | 6,018 to 6,729 | 128 | 75.5% (81.1%) | 74.8% (84.3%) |
| 09, 600 | Old | 2,485 to 3,265 | 192 | 48.1% (55.8%) | 58.5% (74.9%) |
| | New | 3,367 to 4,764 | 120 | 52.2% (69.8%) | 62.4% (83.5%) |

On team 09 the seeds overlap: one old seed beat one new one. These are the first 3 to 7% of a budget, when textbook builds and the list take much of the time. No whole budget of either was run.
Single tuning runs, which left out textbook builds of over 1 s, took 15 ms an evaluation over 25,000 on team 07, 73 ms over 9,700 on team 09, and 118 ms over 6,000 on team 10.

## What failed

- **Returns that come back.** On team 07, 92 returns took 56 s, and only 7 were saved. A forecast grows as the work is done. One that is put off again is now charged its whole allowance. That was not measured again.
- **Ranking returns by the niche's gain alone.** It falls to nothing in a niche that has been tried, so untried ones would always come first. It now has a floor.
- **Letting 70% be put off,** in place of 40%, changed nothing that one seed of 250 s could show, on teams 09 and 10.

Returns do find things: 23 of 483 on team 03 were not matched by the front within half the tolerances, which is the rate of the local search.
The constants are first guesses, and no other was varied.

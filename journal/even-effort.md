# Spreading the search's tries along the front

**Not kept,** and [no longer needed](joined-rails.md) under the model of 0.8.0. It mends the slow end of the front, and may cost as much near the fastest. `experiments/even_effort` has the patch, which applies at `c009fdc6`.

## The problem

Of 124 wirings that three whole runs of team 03 missed by fine scores, 88 were slow ones that combine two tricks. Steps of two to five times the fastest held 17% of the front and 44% of the misses, and got 7% of the tries.
The search prefers speed by fixed weights, in preselection and in the islands' choice of mothers.

A first trial added 10,000 wirings to two finished runs, with tries that followed each band's share of the front. Their fine fronts went from 95.9 and 96.8% to 98.1 and 97.1%, where the usual search reached 97.0% on both.
It was designed from those same seeds' misses. Crossing nearby members' leaves and tops reached 96.5%, and filling a table of good leaves by structures gained nothing.

## The options

The patch replaces both fixed weights with a feedback rule over nine bands of step time. A band is favoured by the factor by which its recent tries fall short of its due.

- **By members:** the due is the band's share of the front, thinned to twice the tolerances.
- **By members and finds:** 30% is first set aside for near the fastest. Half of the due then follows the latest results that led the front by half a tolerance.

These are fresh searches of team 03 from the start, under 0.7.0's model, with no re-checks. Each had a budget of 100,000, and **a deadline cut it short at 77,000 to 89,000,** about where the islands end and tuning begins.
Cells are the percentages of the twelve runs' pooled screen front that each matched, as worst, median and best. The pool has 3,263 members near the fastest, 3,403 up to twice its step, and 2,993 slower ones.

| Search | Seeds | All | Near the fastest | Over twice the step | All, after 50,000 | Core-seconds of scoring |
| --- | --- | --- | --- | --- | --- | --- |
| Fixed weights | 6 | 93.1, 95.4, 98.1 | 88.9, 89.6, 96.8 | 89.0, 96.8, 99.9 | 88.6, 91.2, 94.2 | 2,120 to 2,390 |
| By members | 3 | 94.6, 95.3, 96.0 | 85.8, 87.3, 88.4 | 98.6, 99.9, 99.9 | 86.5, 93.4, 93.5 | 1,690 to 1,770 |
| By members and finds | 3 | 95.7, 95.7, 96.0 | 88.8, 88.9, 91.5 | 96.6, 98.9, 99.9 | 91.9, 92.1, 92.3 | 1,970 to 2,120 |

Every run matched over 98% between those two bands. On `racks-72-experts` at 50,000, three seeds of the first and of the last all matched everything, so that campaign tells nothing.

```sh
python -m benchmarks.search.run 03-multiplane-experts --methods served --seeds 1 2 3 --cores 10 --most-s 500 --out runs
python -m experiments.even_effort.compare runs
```

## What it shows

- The fixed weights leave the slow end to luck: two seeds of six missed a tenth of it, and no seed of the other six missed over 3.4%.
- **The wrong guess was that this comes free.** By members alone, every seed was worse near the fastest than the worst seed of the fixed weights.
- Following the finds wins most of that back, and has the best worst seed. Its median is no better, and the worst of three flatters it against the worst of six.
- No option comes near 99% near the fastest. The slow end was not what limits the screen's front there.

It is not kept because this is the wrong judge for the one figure that got worse. Most misses of the screen near the fastest are its own errors, which fine scores do not confirm.

## Left to try

- Judge "by members and finds" on whole runs by fresh fine scores, with `validation.fronts`, under the new model.
- Breed on the race's estimates near the fastest, so that fewer tries go to wirings that the screen overrates. Those tries could then pay for the slow end.

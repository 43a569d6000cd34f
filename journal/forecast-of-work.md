# Forecasting a screen's work

## The problem

A proposal has an allowance of counted work, of about 30 ms and up. A wiring that needs more must be put off before it has spent much, with a
forecast and a best case. Up to 0.5.0 all loads of a kind were expected to take the same, and the smallest were tried first.
That was good enough while failures were assumed to take six times as long again. Without that padding it was not: on team 09, wirings
with allowances of 108 to 258 ms took 227 to 520 ms, because a lone stage of 128 servers stood for rings of 2,048.
My first version with bounds took 354 ms an evaluation there, where the code before it took 187.

## A model from sizes

I routed every load of about 1,000 slow wirings of teams 03, 07, 09 and 10, one at a time, and regressed the logarithm of the counted work.

| For a load, on one wiring | 03 | 07 | 09 | 10 | Used |
| --- | --- | --- | --- | --- | --- |
| Exponent of its seats | 0.72 | 0.55 | 0.59 | 0.68 | 2/3 |
| Exponent of its pairs for each seat | 0.51 | | 0.32 | 0.32 | 1/3 |
| Factor if it is scattered | 3.6 | 2.7 | 3.7 | 4.4 | 4 |

| For a wiring: standard deviation of the logarithm | GPUs do not forward | They do |
| --- | --- | --- |
| With no model | 0.96 | 1.04 |
| Four free exponents: classes, leaves a class, edges, leaves | 0.71 | 0.59 |
| The root of (the classes' leaves, summed) x (leaves), which is used | 0.79 | 0.61 |
| Its constant, for a load of weight 1 | 1.0 ns | 10 ns |

Whether GPUs forward says most. The campaigns' means lie within a factor of 1.6 of the common fit. So the first forecast is good to a factor
of about two, and each load that is routed or sampled then replaces it for its kind. It decides only how a wiring is approached, and never a score.
A wiring that it calls quick is routed in one kernel call for each placement. One whose set-up alone would pass the allowance is put off with no routing at all.

**A wrong turn.** The first fit gave 40 for forwarding. A sample's work was being multiplied by 16 together with its tally of all ports, which
does not shrink with the sample. That overstated small loads up to twentyfold, and would have put those wirings off for good.

## Which loads to sample

The 150 slow proposals of each team had an allowance of 62 ms. Cells give those that were shown to be beaten, those put off, and ms for each proposal.
The four ran side by side on a busy machine, where times differ by a tenth by chance.

| Order | 09 | 10 | 07 |
| --- | --- | --- | --- |
| Lightest first | 65, 63, 50 | 51, 48, 68 | 34, 44, 46 |
| By the delay that a load would cause on a very thin fabric, for its work (chosen) | 86, 43, 42 | 53, 46, 64 | 34, 44, 50 |
| The same, leaving out loads under 0.3 of the most delay, and not 0.1 | 86, 43, 46 | 53, 46, 64 | 34, 44, 47 |
| The same, with samples cut to 2 ms | 86, 43, 46 | 54, 45, 63 | 34, 44, 45 |

The order matters where a campaign has many workloads. Smaller samples gain nothing, since most of what a dropped wiring costs comes before them:
with an allowance of 31 ms, about 9 ms to build and price it, 2 for its path checks, 4 for distances and symmetries, and 2 to 6 for samples.

## Not built

- **Learning each load's weight as a campaign goes.** On 1,000 cores an evaluator sees about a hundred wirings of a campaign, and what is put off would depend on the process.
- **A best case from bandwidths alone**, before any distances. It could save the 4 ms of set-up at most.

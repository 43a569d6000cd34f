# Pricing plain quotes without the solver

## The problem

The first whole job with [prices by a solver](orders-by-a-solver.md) spent 93,000 core-seconds on building, keying and pricing, which was more than on all screens and bounds. Team 09 took about a second a wiring, and team 07 took 51 ms.
One wiring of team 09's sample was still in its first linear programme after 19 minutes.

Both quotes are plain. They reached the solver whenever another NIC or cable might save an upgrade. Neither was among the five campaigns that the solver had been timed on.
With up to eight ports and cables by the metre, nearly every host is a class of its own, with a variable for each set of cards and for each cable in each cage.

## Options

| Option | Finding |
| --- | --- |
| A cheap floor first, and the solver only for wirings that survive it | Not built. A quarter of the wirings would still wait for the solver, and the search would learn from costs that are too low. |
| Presolve, or other simplex rules | A mean of 247 ms became 73 at best. Stating the programme in Python takes 224 ms more. |
| Memos of demands | Not built: 585 of 586 wirings had differed before. |
| **Take the programme apart** | The same bits, in well under a millisecond. |

In shares a switch's cages take any mixture of cables, so none of their rows binds. With no limit on power nothing else joins two devices. Each switch and each link between switches then takes its cheapest part,
and each GPU takes the set of cards whose cages cost least with one model of cable each. `pricing/cards.py` tries the sets in order of cost, once for each distinct row of lengths, and stops when a set's own cost rules it out.

A limit on power does join them. But nearly every wiring that breaks it with its cheapest parts also breaks it with its coolest, and the same loop finds those if only power has a price.
Only a wiring between the two still goes to the solver. None of the 300 below did.

## Results

Processor time from the genome to the bill, in ms, on a busy machine. Limits on power were set to the median of each team's log.

| | Before | After |
| --- | --- | --- |
| Team 07 | 51 | 4.7 |
| Team 09 | About 1,000 | 6.2 |
| A wiring over `max_watts`: team 01, 03 and 09 | 45, 644, 2,191 | 5, 7, 6 |

Cost, power, `needs` and the count of copper links were those of the solver's run for 2,000 logged wirings of each of the ten teams. So were the 96 refusals that the solver had time for, to the watt.

## What is left

Quotes that are not plain [still state the whole programme](bugs/many-ports-slow-the-solver.md). On `benchmarks/16k-parts.yaml` that takes about 21 ms for team 01's wirings on a busy machine. By a tracing profile, which overstates Python, 56% of it states the programme in Python,
13% solves its vertex again in fractions, and only a tenth is HiGHS. So a faster solver would gain little.

A lazy floor would spare those quotes most of it, but it must be tight. The race counts a bound as its best screen, and the surrogate learns from bounds' costs. The only floor that has been tried without a solver was 15% low on average, and 72% at worst.
It would have to be judged by whole searches' fronts, and no campaign of the whole job needs it.

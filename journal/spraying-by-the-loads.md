# Spraying by the loads

## The problem

[Weights by the capacity ahead](spraying-by-the-capacity-ahead.md) ignore the traffic, so an uneven wiring could be 62% too slow, and a lost cable could be a gain. Adaptive routing follows the queues.
The best that it can do on shortest paths is a linear programme: the split with the least busy busiest link. On small random fabrics the weights miss that by 9 to 21% on average.

## The method

A programme for each collective, placement and failure is too slow at 16,384 GPUs, and a solver's vertex is an arbitrary one of many best splits. So each link gets an *ease* of at most 1, and a path's usual share is multiplied by the ease of its links.
That needs no list of paths: one pass outward from the target and one inward. After each such *sweep*, a link's ease is multiplied by an aim over its busy time. Only + - x / and roots are used, so every machine gets the same bits.

The best time is not known, so the aim is a *gap* below the best so far, and the gap narrows. Excess over the programme's time, as mean and most, on 160 fabrics where the usual weights have 17.1 and 75%:

| Step | Gap | 16 sweeps | 64 sweeps |
| --- | --- | --- | --- |
| The root of aim over time | 20 to 2% | 5.0, 45% | 1.0, 12% |
| Aim over time | 20 to 2% | 2.8, 26% | 0.47, 5.5% |
| That, times the root of the last step | 10 to 0.2% | 4.5, 38% | 0.59, 9.2% |
| The same | 20 to 2% | 1.1, 12% | 0.14, 2.1% |
| **The same** | **35 to 0.1%** | | **0.04, 1.3%** |
| The same | 50 to 0.4% | | 0.06, 1.4% |
| Times the last step to the power 3/4 | 35 to 0.1% | | 0.03, 1.1% |
| Times that to the power 7/8 | 35 to 0.1% | | 0.34, 4.1% |

A wide first gap matters more than the step. With 12 sweeps and a gap from 35 to 1%, the kept step has 1.2 and 11%, and with 24 it has 0.3 and 5.1%.
A round gets 16 to 256 sweeps, by its size, so **the largest fabrics keep about a tenth of the excess.** The best sweep is kept, and the usual split counts as the first.

`python -m validation.fine.best_split --cases 600` holds the result against HiGHS. Half of those fabrics have a switch down.

| Fabric | Usual: mean, most | By the loads |
| --- | --- | --- |
| Two tiers with uneven trunks | 13.0, 113% | 0.000, 0.05% |
| Three tiers that lack up to ten cables | 8.8, 56% | 0.009, 0.21% |
| Rings of leaves with chords | 20.6, 111% | 0.10, 0.93% |

## Whose loads

The first version balanced a round with all its stages sending. That was a wrong guess. On a front wiring of team 04 it took one stage's all-to-all from 0.59 to 0.84 ms, to bring all four from 0.85 to 0.84.
The step grew by 0.5%, and resilience fell from 0.945 to 0.928, since stages often send alone. Balancing each stage by itself would miss scattered jobs, where only all stages together fill a link.
So each stage alone has an aim and an ease of its own, and the links that several share have one more. A sweep is judged by the sum of three times: the slowest stage's, the mean one's, and that of all at once. That doubled the work.

Different collectives and different tenants are still balanced apart, although they can meet on a link.

## When it stops

- No traffic is moved to get below the time that a stage's own NICs need. So a fabric that does not block is left alone.
- A fabric is *even* if colour refinement, with a colour for each leaf, leaves every choice between like links. The even split is then the best for any traffic, and no sweep is made. Intact Clos networks are even, however thin.
- One sweep with the busiest links all but shut gives a lower bound: what still crosses them, over their capacity. That ends most of the other rounds at once.

## In a replay

A replay sorts flows by the links that they meet under the usual weights, and then scales each link's to the transfer's true load there. So loads are exact, but which of a transfer's flows left a link is not known.
The flow-by-flow twin does the same, and takes those loads from the product. They are checked against the programme, and for bytes that are lost or gained at a switch.

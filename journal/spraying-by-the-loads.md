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
A round gets 16 to 256 sweeps, by its size, so by these figures **the largest fabrics may keep up to a tenth of the excess.** No programme was solved at that size. The best sweep is kept, and the usual split counts as the first.

`python -m validation.fine.best_split --cases 600` holds the result against HiGHS. Half of those fabrics have a switch down.

| Fabric | Usual: mean, most | By the loads |
| --- | --- | --- |
| Two tiers with uneven trunks | 13.0, 113% | 0.000, 0.05% |
| Three tiers that lack up to ten cables | 8.8, 56% | 0.009, 0.21% |
| Rings of leaves with chords | 20.6, 111% | 0.10, 0.93% |

Longer paths converge more slowly. Eight uneven tori of up to 64 leaves went from up to 140% over to at most 1.9%, and eight rings of 40 or 80 leaves from 5.5 to 0.2%.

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

## The step decides

Better times alone and at once still do not make a better step. On three of 177 wirings of team 02 it grew by 1.2 to 2.9%. In one, each stage's all-reduce stayed at its NICs' time, and all at once went from 6.95 to 6.02 ms.
But each stage now filled some of its links, where it had spread evenly. We take the loss to come from the moments when only a few stages meet.
Adaptive routing could keep to either split, so a run paces its step under both and keeps the quicker. After that none of 380 wirings was over 0.2% slower. What is left comes from draws, as dearer runs get fewer.

## What it changes, and what it costs

These are fine scores of frozen wirings at 16,384 GPUs, with and without it in one process on a busy machine. A sample is of a search's saved proposals. An uneven wiring is one that needed a sweep.

| Wirings | Over 0.5% faster | Most | Most, within 10% of the fastest | Resilience rose by up to | Uneven | Their processor time, s |
| --- | --- | --- | --- | --- | --- | --- |
| Team 02, 40 of its front | 3 | 1.8% | 0.5% | 0 | 19 | 0.18 to 0.56 |
| Team 02, a sample of 150 | 18 | 18% | 0.8% | 0.07 | 68 | 0.18 to 1.00 |
| Team 04, 40 of its front | 5 | 9.8% | 0.3% | 0.09 | 30 | 0.33 to 0.89 |
| Team 04, a sample of 150 | 19 | 9.4% | 2.7% | 0.12 | 82 | 0.32 to 0.94 |

The dearest took 5.9 s. The others spend 3 to 7 ms on finding that they need no sweep, which is 1 to 3% of their time. Hashed traffic and the screen pay nothing.
Final scores of 12 front wirings of team 02 went from 2.0 to 5.1 s for the seven uneven ones, and from 1.7 to 1.8 s for the rest.

At 131,072 GPUs, on four textbook builds of team 04 with a spine down, a packed run spent 0.3 to 0.4 s on it and a scattered one 4 to 12 s, in at most 0.7 GB for the whole process.
A dearer wiring could pass the minute after which an evaluator counts as hung, so long balancing shows its progress between sweeps.

A sweep then took about 20 ns a link, as it listed and weighed its links afresh each time. [It now lists them once, and takes like links as one](cheaper-fine-scores.md), which won most of that cost back.

## The screen and the race

The screen was left as it is. It is fast because its loads are linear in the traffic: jobs share routed loads by adding them, a failure takes some traffic off and puts it back, and a part of the loads bounds the whole. Weights that follow the loads break all three.
About half of the sampled wirings would also need sweeps, at 0.6 to 0.8 s where a screen takes 0.02 to 0.04. Bounds still bound the screen, so they are as sound as before.

So a screen can now be well above its fine score, which is the side that hides a wiring. We looked for harm in two ways.

- In the two samples, 17 wirings gained over 2%. Each was still matched by another wiring of its sample or front. Within 10% of the fastest, the screen was at most 0.8 and 3.3% too slow, where it had been 0.3 and 0.7%. A question's band widens to the largest such gap that its re-checks have seen.
- We ran `benchmarks/search/campaigns/512-experts.yaml` for 1,000 evaluations, and then gave all 1,000 wirings a fine score. 185 gained over 0.5% and 40 over 5%, up to 19%. The fine front had 132 members, of which 28 had gained.
  The race had re-checked 424 wirings, with 26 of those 28, and they matched the whole front.

So the race's regression and probes found the wirings that gain, in a run that re-checked a large share of all. A long run re-checks a far smaller share, and was not measured.
Nor does the search breed towards wirings that only adaptive routing makes good, since it goes by screens. That stays [open](bugs/spray-s-weights-ignore-the-traffic.md).

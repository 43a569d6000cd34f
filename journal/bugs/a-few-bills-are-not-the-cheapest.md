# A few bills of hard quotes are not the cheapest

Kind: wrong answer. Status: fixed.

The search that this entry describes was replaced by [a solver](../orders-by-a-solver.md). It last ran at `1ff1c5f8`, and the files and tests named here are as they were then.

Found by `python -m validation.quotes`, after [parts came to be chosen by their orders](../tender.md). One more line raised a bill by up to 38%. Most causes are fixed, and some are left.

## What was fixed

| Cause | Seed, and its loss | Fix |
| --- | --- | --- |
| The search stopped after 256 choices | 11551: 38%. 920: 2.4% | Branches no longer overlap, and a placing is searched once. [One budget](pricing-had-no-limit-of-work.md) covers the wiring. |
| Choices after one with too few cages came last | 60135: 12% | Every other choice is the nearest to a start. |
| Splitters could not be kept to the hosts, as 0.6.0 could | 5: 3.9%. 10205: 0.9% | Shared connectors can be barred from hosts, or from switches. |
| A smaller quote happened on a better placing | 1086: 1.4% | Each placing is searched with the whole quote, whose purchase names the optics to place for. |
| Owned switches took an order below its discount | 163: 0.3% | The order is also tried without them, and with them kept for a later phase. |
| Only modules were changed for one pair of ends, and only from the best choice | 50061: 0.1% | Any rate is, from each choice that might win, and four mixes go on to the next pair. |
| Placings that lacked room used up the budget | 11551, at 1% less power: 41% | [Their work is written off](discarded-placings-used-up-the-budget.md). |

The brute force was the wrong side of 25 small quotes in seeds 10000 to 11999, by up to 3.6%. Each of those bills gives some links other parts, to reach a discount or to fill twin modules.
It now also counts and prices the exported mix with its own code. So it shows that a bill is real and beats every unmixed choice, and **not that no mix is cheaper**.

## The shared cause

Mixes were searched locally, so a smaller quote could happen on a better one. Mixing greedily, from the best 16 choices, and with a beam each mended the cases at hand, and each left about one quote in 100 to 300.
With the beam, one more line raised 6 of 1,900 bills from `--first-seed 70000`, by up to 0.77%. Under a binding `max_watts`, seed 82003 was 1.8% dearer for a switch that it does not buy.
The property understated the fault, since all of a quote's smaller ones may miss the same mix: seed 70363 was 4.6% too dear.

The beam is now a branch and bound, in `pricing/blends.py`. The links of each pair of ends do without their own set of parts. That family holds every smaller quote's, so a search that ends cannot lose by a line.
`pricing/relaxation.py` bounds it. It branches on each discount first, and then solves a knapsack problem for each volume and for the power. It also rounds up spares and each device's modules.

Of 509 whole quotes, 28 got a cheaper bill and one a dearer one, and 14 searches did not end. At 1% less power, 8 of 120 bills fell, by up to 1.3%, and none rose. Those runs were made before the last changes to the budget.
A brute force that lets the hosts' links choose apart from the rest (`by_tier`) agreed on 400 small quotes.

| Tried | Result |
| --- | --- |
| Bounds from shares of parts alone | 12 of 300 searches did not end. Rounding left a gap of thousands, which holds every mix of longer fibres. |
| With rounding, but with discounts settled last | 15 of 509 did not end. Seed 70363 opened 59,544 nodes and counted no blend. With discounts first it opens 54. |
| No fallback for a search that does not end | Seed 920 was 0.35% dearer than with the beam. Now the lightest variant of each shape is searched, and then all but two pairs are held. |
| Leaving the whole search after 256 blends that lack cages | Seeds 5 and 82003 failed. Dropped. |
| Upgrades without the fibres that their pair does without | One build of `16k-parts.yaml` was 0.2% dearer. They may take any fibre of the blend. |
| Only the cheapest medium for each length | One bill under `max_watts` was 1.3% dearer. A short medium may now be preferred. |
| As much work for quotes of cables alone | A test of 40 uneven wirings no longer ended in 70 s, where it takes about 30. They borrow none. |
| A choice for each length, or an integer program over links | Judged, and not built. The first has too many choices to end, and the second needs a solver and seconds for each choice of devices. |

## What is left

It is not exact in every case.

- The bounds do not see upgrades or lengthened links. Where cages are full they prune little, and the search does not end. They may also prune a blend that reaches a discount only through its upgrades.
- An order just below its discount is a subset-sum problem. Blends that seem to fall short now come last, which took seed 90817 from 93 dollars too dear to 1.
- Placings and moves of cables are still searched locally.

Seed 920 is 0.35% dearer than with the beam, since the search by shape took half the fallback's work. A budget for the fallback beside the others was tried, and dropped.

| Tried | Result |
| --- | --- |
| 1.5 s more | Seed 920 did not change. |
| 4 s more, of which each search may take half | Seed 920 is mended, and 91323 fell by 45 dollars. Seeds 90405, 91385 and 90817 did not change. |
| That for every wiring | The mean of `16k-parts.yaml` rose by 45%, and no bill fell. |
| That for wirings of under 4,000 links | No bill of 400 random quotes fell, and the slowest went from 17 to 25 s. It would have served one seed. |
| That only after a blend has paid | Seed 920 was not mended. |

## 2,000 new quotes

From `--first-seed 90000`, no line raised the cost of 1,995. The brute force agreed on 1,998, and the orders of 1,999 held.
That run was made before the fixes below, and before sparse modules could share a switch with full cages. After them, the brute force agreed on all 2,000. The other two properties were not run in full again.

| Seed | Loss | Cause | Now |
| --- | --- | --- | --- |
| 90301, 91167 | 3.7%, 3.5% | [Owned switches were not kept to save a spare](owned-switches-were-not-kept-to-save-a-spare.md) | Fixed |
| 91797 | Refused | [A limit on what phases pay](a-kept-limit-on-cost-refused-phases.md) | Fixed |
| 90405 | 0.22% | The work runs out before the best placing. Five times as much finds it, and a separate budget for blends leaves 0.02%. | Open |
| 91385, 90817 | 0.04%, 0.03% | Too many blends, in a quote with a discount on the order | Open |
| 91323 | 0.01% | Too many pairs of ends for the search to end | Open |
| 91782 | 0.03% | Not traced | Open |

After [free cages](like-links-share-one-module.md) were put to use, a line still raised 90405 by 0.22%, 91323 by 0.06%, 91385 by 0.03% and 90817 by 90 cents. Seed 91782 was not run again.

## Quotes from seed 100000

Fresh seeds lost far more than those above. Of 2,000 at `1e93991a`, one more line raised 16. The brute force agreed on all, with few cages too, and every order held.
Two are now fixed. That fix changed no other bill of seeds 100000 to 100799, and took no more time. The other properties were not run in full again.
Eight were not traced: 100507, 101008 and 101221 lose 0.1 to 0.2%, and 100103, 100619, 100849, 100987 and 101861 less. These were.

| Seed, and its line | Loss | Cause | Now |
| --- | --- | --- | --- |
| 100190, `sw1` | 5.9% | The cheaper model needs a spare, which is saved only if all groups of switches leave it. One change at a time passes the ceiling, and no start had the other two models in the leaves. | Fixed: the search also starts from the cheapest models but for one with spares or a discount |
| 101711, `sw2` | 2.5% | The same with a discount, which is lost as soon as one group leaves the model. | Fixed by the same start |
| 100571, `mmf1` | 2.0% | No search of the blends ends, in either quote. The smaller one happens on a mix of both media. Four times the work changes nothing. | Open |
| 101714, `smf1` | 1.2% | The best blend buys dearer modules and fibres, and so passes the order's discount by 12 dollars. The search of 15 pairs does not end. Four times the work finds a cheaper one still. | Open |
| 101743, `mmf2` | 0.96% | The second placing has room for the smaller quote's switches, but not for those that the whole quote buys for it. Only a placing's cheapest deal is checked for room, and no later try avoids a model for the leaves alone. | Open |
| 101740, `mmf0` | 0.94% | No search of the blends of 24 pairs ends. Four times the work changes nothing. | Open |
| 100458, `smf1` | 0.23% | Free cages take a module for a discount that the order misses. | Open |
| 101463, `aoc400` | 0.05% | The smaller quote fills the free cages of another blend. Why the whole one misses it was not traced. | Open |

The last two fail only since [free cages](like-links-share-one-module.md) were put to use, which raised neither bill.
Seed 100458 fell from 934,025 to 933,297, and to 931,117 without its line. Seed 101463 fell from 1,809,990 to 1,806,455, and from 1,813,770 to 1,805,562 without its line.
Filling the cages again without each missed discount mended seed 100458, but made seed 5 0.4% dearer, probably by the work that it took from the search. It was dropped.

## Earlier checks

Small seeds 70887, 70945 and 71828 showed that neither side kept an owned switch for a later phase, which lost 7%. Both do now, and those seeds pass.

Against 0.6.0's whole orders, about 670 quotes were compared while the fixes were made. Two were up to 0.02% dearer. The one that was traced has one more shuffle, since a connector now holds links of one fibre.
A check saw two of 150 bills with no discounts that were up to 0.5% too dear, before these fixes. They were not run again.
Among like switches, owned ones go to the first, whatever their links' lengths.

No property holds a bill under a binding `max_watts` to be the cheapest. Putting choices that draw too much last did not mend seed 82003, and made one of 31 bills 4.4% dearer, so that was dropped.

Tests: `test_a_line_of_a_hard_quote_adds_nothing` in `tests/fabric/test_tender.py`, whose open cases are expected to fail, and the tests after it.

## Cost

Processor time of `assemble`, which every screen runs once, in ms, for every other textbook build. The machine was shared and busy.

| Campaign | Builds | With the beam: mean, median, most | With blends |
| --- | --- | --- | --- |
| `examples/16k.yaml` | 81 | 3.0, 2.4, 12 | 3.3, 2.6, 16 |
| `examples/halls.yaml` | 57 | 3.0, 2.8, 8 | 3.4, 3.2, 8 |
| `examples/growth.yaml` | 5 | 4.7, 4.3, 7 | 4.3, 4.2, 6 |
| `examples/superpod-h100.yaml` | 6 | 1.7, 1.7, 2 | 2.7, 2.6, 4 |
| `benchmarks/16k-parts.yaml` | 81 | 52, 7.8, 2,458 | 95, 9.3, 3,669 |

The first four differ by no more than two runs of one code do. Four bills of the last fell, one by 3.2%. The earlier fixes had raised its mean from 33 to 55.
They also took four builds of a test's quote with shuffles and phases from 30 to 170 ms each.
An uneven wiring of the last with 278,000 links took 30 s, since lengthened links were not counted as work. Blends now count them, and it takes 15 s.

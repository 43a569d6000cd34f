# Orders that keep their floor

## The problem

A pick rests on ordering every wiring whose price could win, so no order may be below its price, and none should be far above it. [The first solver](orders-by-a-solver.md) left both faults, and orders of over half a minute.
Its check could hardly see the first, since an order below its floor had the floor lowered to it and was called the cheapest. Reading the floor before that step gave two of 500 random quotes, by 0.5% and 4.6%.

I took the wide gaps for poor orders. Reading the parts of each answer beside those of its order showed that at full size they were mostly poor floors.

## What each change gave

Numbers are rich seeds of `validation.quotes.cases`. A *large* wiring is one of 300 genomes from four teams' samples, built from `benchmarks/16k-parts.yaml`. Changes in one row were measured together.

| Change | By itself |
| --- | --- |
| Each end's connectors choose their own width, down to one lane | No order is below its price. 600035 went from a gap of 79% to 7.7%, by shuffles used as plain fibres. |
| A draft may ignore those widths | With only literal drafts, 800499 went from no gap to 9.6%. The answer does not know which links meet, and its narrow ends broke every bundle. With both kinds it has 0.4%. |
| Such fibres are left out where no connector is wide and straight ones cost less, and odd twins are told apart only below eight | The pooled programmes of large wirings have 2% more variables than before. With every odd number they had 18% more. |
| The odd one of a host's twins has no partner, and a shuffle gives way to the cheapest fibre that holds its links | Two large gaps of 3.7% and 1.7% became 0.07% and 0.14%. One wiring that had a price and no order is now refused when priced, which proves that it has none. |
| Connectors with no like ones are gathered by the legs that they share | 600077 went from 6% to proved. Four hosts in a square of rows and rails fill one wide shuffle, and sorted order never put them together. |
| The exact programme is first tried with only the parts that some answer or the best order uses | The five orders that were dearer than 0.7.0's, by up to 1.1%, are now cheaper or equal, but for 800002, by 0.02%. Most had stopped within 0.5% with a whole programme too large to try. |
| Mending also counts media that leave a cage partly used | A full switch with 115, 11 and 2 links of three cables needs two moves, and the first freed nothing. Two gaps of team 07 went from 7.5% and 2.8% to 2.0% and under 0.5%. |
| A plain quote's first draft is its price's own parts | Those two took 18 and 12 s, and now a second or less. The pooled programme has a class for each host there, and took 20 minutes for one wiring of team 09. |
| An order over 3% above its price tries the racks of another model | 901414 went from 11.9% above 0.7.0's order to just below it. Its order had been proved, but for racks that fitted a switch with too few cages. |
| Up to 32 switches in limited racks are outfitted one by one | Cohorts of 1, 2 and 4 could not put one hot switch in each rack, which cost 2% in a made-up case. |
| Longer fibres are always offered where there are phases | A connector that is bought early, to reach a discount, is filled later by longer links. A short shuffle raised 900544's price by 0.6%. |
| Neighbouring GPUs choose their own cards | An unused NIC whose cage two GPUs share made both take the same cards, and raised prices by up to 4.8%. |
| Long shuffles lend their spare legs to short links, in shares | It was my first guess at 900544, and changed nothing there. It stays, since bundles do mix lengths and the price must be below them. |

## Work

One count now covers programmes, mending and outfits. A search that is within 3% stops after about 7 s of it, and any other that has an order after about 20 s. Its weights were read off a few runs, and a step of the exact programme varies from 3 to 25 µs a variable.

| Tried | Result |
| --- | --- |
| Other methods for large programmes in shares | The interior point method and presolve were 10 times faster on one of four, and slower on two. The time is in the branches, so those programmes are now tried last. |
| Counting the exact programme's simplex iterations | `highspy` does not give them to the callback. |
| One limit of 12 s, however far off | 600035 stayed at 62%, since its best start comes late. |
| Less work for each later exact programme | 901326 went from an order in 80 s to none in 43. Trying the one with no shuffles first, while there is no order, gives it in 37. |

## Results

Processor time is from a busy machine, where repeats differ by 30%.

| | Before | After |
| --- | --- | --- |
| The 439 orders of seeds 800000 to 800499, on which the first changes were tuned | | 167 are cheaper, by up to 15%, and 7 dearer, by up to 0.17% |
| Called proved | 356, many wrongly | 313 |
| Median and longest | 0.17 and 41 s | 0.30 and 24 s |
| 300 large wirings: gaps over 0.5%, and the widest | 4, 3.7% | 1, 0.7% |
| Those with a price and no order | 3 | 2 |
| Median and longest order | 0.45 and 19 s | 0.58 and 6 s. The two with none take 16 and 35 s. |
| 200 finalists and members of the ten teams' fronts: the widest gap | 7.5% | 2.0% |
| Median and longest | 0.39 and 18 s | 0.35 and 4.6 s |

### New quotes

The aim is 2,000 new quotes with no fault. A quote takes 7 core-seconds, and only 1,300 were run: seeds 900000 to 900899 and 901300 to 901699. They miss that aim.
They ran before the last five changes of the table above, most of which they led to, and before a plain quote's floor was discounted by its phases. That slip of mine stopped some orders early, and an archive of 0.7.0 caught it.

| Of 1,300 quotes | Number |
| --- | --- |
| Have an order, each of which passed the checker | 1,134 |
| Are proved optimal | 857 |
| Have an order below its price, or one that a line raises past its gap | 0 |
| Have a price, but no order within a limit on power that is 99% of the price's | 4 |
| Have a price that a line raises, for one placing | 4, by up to 4.8% |
| The same, by another placing | 4: seed 900360 by 11% |
| Are dearer than 0.7.0's order, which has no shuffle | 6: seeds 901414 by 12%, 900648 by 4.7%, 901437 by 1.3%, and three by at most 0.2% |
| The same with shuffles, where 0.7.0's is below today's floor and so cannot be cabled | 5 |
| The same, where that is not known | 6, by up to 4.3% |

The widest gap was 8.6%. An order took a median of 0.28 s, and at most 81 s.

With every change, no line raises those four prices. 901414 and 900499 are no longer dearer, and 900648 still is, by its placing. 901442 went from 0.004% to 0.6% dearer. Seed 900900 is [an open bug](bugs/many-cards-are-chosen-alike.md).
Then 300 further quotes were run, from seed 901000. Of their 268 orders 213 are proved, the widest gap is 2.1%, and the longest took 17 s. No line raised a price or an order, and no order was below its price.
One has a price and no order, though it has no limit on cost or power: 901212, like 901754. One is 0.7% dearer than 0.7.0's, and three are dearer than one with shuffles, of which one cannot be cabled.


## What stands in the way

- **Floors in shares lend cages.** In 600190 and 900020 a cheap switch has too few cages, and every smaller exact programme proves that it cannot be used. The whole one has over 6,000 variables, so the gap stays 20% and 8.5%. The orders are probably the cheapest.
- **Full switches need perfect bundles.** The two large wirings with no order have 255 or 256 of 256 ports in use. Greedy bundling leaves 82 half-used shuffles in one, and two spines then lack a connector. Hill-climbing as for block designs might close that, and was not tried.
- **Bundles as variables of the exact programme** were not built. They would improve orders and not floors, and only for small wirings, where most gaps that were traced are in the floor.

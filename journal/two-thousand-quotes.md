# Two thousand new quotes

## The question

The solver was to be held to three promises on 2,000 random quotes that mix every feature and had not been seen before. Earlier runs reached 1,300, and most of their faults had since been mended by looking at those same seeds.

`python -m validation.quotes.solver --quotes 2000 --first-seed 930000 --earlier PYTHON_OF_0.7.0` took an hour on four busy cores. Nothing was tuned on these seeds.
It ran with [the caps on models](counting-each-switch-s-cages.md#the-count-in-the-price). One later change to pricing, for seed 930582, has been tried only on that seed and in the tests.
A first run, from seed 910000, was stopped after 200 quotes. It found [an order that failed its check](bugs/connector-in-two-shuffles.md), which was mended before this one.

## Results

| Promise | Result | Kept |
| --- | --- | --- |
| Each order passes the checker | All 1,762 | Yes |
| No added line raises an order by more than its gap | None did, with one line tried for each quote | Yes |
| No added line raises a price | For one placing, two: 930582, since mended, and [931205](bugs/a-fibre-hides-a-shuffle.md), by 0.32%. By [another placing](bugs/placing-lets-a-line-raise-a-price.md), six, by up to 1.6%. | No |
| None is dearer than 0.7.0's, if that could be cabled | 19 are, of which 13 by under 0.2% | No |

| Dearer than 0.7.0's, which has no shuffle | By | What differs |
| --- | --- | --- |
| 931914 | 5.9% | It has 18 of a larger switch for 12. Its gap is 16%. |
| 931737, 930325 | 1.9%, 1.2% | It buys dearer parts to reach the discount on the whole order. |
| 930026 | 1.6% | The same, and it moves no cable between phases. |
| 931554 | 0.9% | Not looked at |
| 930105 | 0.7% | It buys two of a second NIC for that discount, and so a spare too. |

Another 23 are dearer than an order of 0.7.0 that has shuffles. Ten of those are below today's floor, and so cannot be cabled. For the other 13 that is not known, and the worst is 931253, by 19%.

Of the orders, 1,337 are proved optimal, 60 have a gap over 0.5% and six over 3%. The median took 0.2 s, and the longest 22 s. Three [cost less than their prices](bugs/spare-power-beats-the-price.md), by up to 0.8%.
Twelve quotes have a price and no order. Ten of them have a limit on power that is 99% of what the cheapest parts draw.

## What stands in the way

Four of the five that were looked at sit on a discount's threshold. In shares, a fraction of a dearer part reaches it exactly. In whole parts that costs more than planned, and the search has by then spent its work near that answer.
[Three other starts](counting-each-switch-s-cages.md#not-done) did not help. The next to try is 0.7.0's own choice: each link's cheapest way by list prices, with both schedules of moves.

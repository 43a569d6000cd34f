# Prices and orders by a solver

## The problem

Four releases of [hand-written search](tender.md) had not made bills right. It grew to 3,700 lines of branch and bound, blends, knapsacks and thinning, and each fix [left about one quote in 150](bugs/a-few-bills-are-not-the-cheapest.md) whose bill a further line raised.
That property understated the fault. A prototype on HiGHS found a cheaper buildable bill for 117 of 400 random quotes: by over 1% for 31, and by 46% at worst, where like switches all got the dear model that a few needed.
With real parts, pricing was 90% of an evaluator's time. And a recommended order had 3,078 shuffles where it needed 4,104, since the count averaged both sides.

The search's own entries twice judged an integer programme and rejected it, because upgrades pass from device to device and so need a variable for each link. That is true of the order, and not of a price.

## Options for the price

These are the prototype's figures. Errors are against the proved optima of 388 random quotes, and times are on 586 searched wirings of `benchmarks/16k-parts.yaml`.

| Option | Mean, worst error | Median, mean, worst, ms |
| --- | --- | --- |
| The search | +0.55%, +46% | 7, 254, 7,984 |
| Its first choice alone | +1.5%, +46%; 7 refused | 3.5, 4.7, 45 |
| Pooled by ports alone, whole parts | −0.42%, −44% | 11, 71, over 3,000 |
| **Pooled, in shares** | −0.14%, −5.4% | 7.5, 9.3, 44 |
| Dual prices for each link, with no solver | −15%, −72% | 1.1, 1.4, 9 |
| Exact | 0 | No bill after 20 s for ten of 19 large wirings |

Memoising failed, as 585 of the 586 wirings had different needs. Under three seeds of the solver, 13 of 93 proved orders had different cable lists, so an order cannot be a score.
OR-tools is ten times the size of `highspy`, excludes the pinned protobuf, and was no faster. Classing switches by the quote's own reaches let a line raise the price, so the lengths are fixed.

# Prices and orders by a solver

[Later changes](orders-that-keep-their-floor.md) mended floors and orders, so some figures here no longer hold.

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

## The design

`pricing/statement.py` states the problem once, over classes of switches, classes of hosts and cells of links. Three grains of class and two kinds of number give everything else.

| Grain | Numbers | Gives |
| --- | --- | --- |
| Pooled | Shares, but for switches, their spares and discounts | The price, and the order's first draft |
| Fine | The same | A higher floor for a large order |
| A class for each switch | The same | Better drafts, and a higher floor, up to 6,000 trunks |
| A class for each switch | Whole | The proof, for small wirings |
| Cohorts of like switches, with every link's way fixed | Whole | Each draft's models, modules and cages, at any size |

The programme only counts a shuffle's legs. `laying/bundles.py` finds links that really meet, and `laying/mending.py` keeps full switches within their cages. Those two are the only hand-written search that is left.

I had expected to keep the old first choice as the start. It was tied to the rates and bars of the old search, and had the fault in counting. Rounding the pooled answer replaces it, and leaving out media one by one is the fallback.

## The price

Processor time of pricing alone, as mean and median in ms, on the wirings that 0.7.0 priced in a search. The machine was shared and busy.

| Campaign | Wirings | 0.7.0 | Now | Price against 0.7.0's bill: mean, least |
| --- | --- | --- | --- | --- |
| `examples/16k.yaml` | 795 | 0.82, 0.40 | 0.37, 0.28 | −0.04%, −1.7% |
| `examples/halls.yaml` | 1,649 | 0.33, 0.26 | 0.29, 0.22 | −0.02%, −6.4% |
| `examples/growth.yaml` | 499 | 3.0, 2.8 | 2.0, 1.9 | The same |
| `examples/offers.yaml` | 1,321 | 4.3, 2.9 | 2.3, 2.3 | −0.03%, −3.5% |
| `benchmarks/16k-parts.yaml` | 581 | 312, 7.4 | 10.7, 8.8 | −0.22%, −7.0% |

Repeats of one row differ by up to 30%. The slowest wiring of the last went from 8.1 s to 0.2 s. Three of its wirings are now refused and one costs 7.5% more. All four had shuffles in 0.7.0.
Plain quotes call no solver unless a limit on power binds, or a rival cable or NIC could save an upgrade. The aim of 15 ms was met with every wiring priced in full, so bounds have no lazier floor. That would have been a second kind of cost in the log.
With stock, spares and three kinds of discount added to that quote, 30 wirings took a median of 32 ms to assemble and at worst 180. Such quotes miss the aim, and a lazy floor would help them.

The solver's answer says only which variables are in use and which rows are tight. `pricing/vertex.py` solves those rows again in fractions. Guessing each fraction from its float, as the prototype did, failed for 16 of 189 wirings.
Optimality itself rests on the solver's tolerance, and is not proved in fractions. Tiny charges break ties, so that counts of parts are the same too. A test holds prices to the same bits under another simplex method and seed. No second kind of processor was tried.

Each of these was added to the first version, for a fault that it alone mends.

| Change | Without it |
| --- | --- |
| Switches and their spares are whole, by branching | Shares of one spare are a large part of a small order. |
| A discount that is reached must be taken | The price gave up 144,000 off the switches to reach 30% off the order, and was 12% too low. |
| Each model keeps its share of the links to GPUs | A cheap model took all its class's uplinks and no GPUs, and the price was 55% too low. |
| A trunk's last straight fibre has only the links that are left | Trunks of three or five were priced as pairs. One order had a gap of 7.9%, which is now 0.3%, and another had none. |
| That holds for all of a trunk's straight ways together | Two lengths each took all but the odd link, and so every link in pairs. With discounts, one order had a gap of 6.7%, which is now 0.2%, and another had none. |
| Only hosts with the same leaves share a full shuffle | ZCube would be priced with shuffles that no two of its GPUs can share. |
| Empty cages are forbidden in every quote | They were forbidden only if a discount made them pay, so a line with a discount raised a price by 1.4%. |
| Twins count as one model when moves are chosen | Ties put two models among them, and an unused NIC changed the price by 2.6%. |

## Large orders

These are all the wirings of the same search of `benchmarks/16k-parts.yaml` that have a price, and every sixth of `examples/16k.yaml`. Every order passed the checker.
They were measured before the last changes to starts and to odd trunks. The first, second and last of the hard cases below were run again after some of those.

| Campaign | Wirings | Median time | Over 2 s | Gap over 0.5% | No order |
| --- | --- | --- | --- | --- | --- |
| `examples/16k.yaml` | 131 | 0.23 s | 0 | 0 | 0 |
| `benchmarks/16k-parts.yaml` | 569 | 0.30 s | 8 | 7 | 1 |

Fine classes raised the floor most where switches are full: a gap of 0.59% became 0.14% with the same order.
Ten orders with no shuffle cost more than 0.7.0's bill. Those that were traced either had shuffles then that could not be cabled, or mend a few more links now, for under 0.1%.

The hard cases need shuffles in full switches. Those that were traced are meshes.

| Wiring | Gap | Time |
| --- | --- | --- |
| Two meshes of 128 switches, each with 255 of 256 ports in use | 5.7% | 27 s |
| Dragonfly-like groups of 64, with 127 of 128 ports | 3.9% | 14 s |
| Five others | 0.6 to 7.4% | 3 to 14 s |
| Meshes of 100 with 75 uplinks each, and every port in use | No order | 34 s |

In the last, each switch has an odd number of links within its tier, and an odd number upward. One connector would have to hold one of each, and a shuffle is never made so.
The first had a gap of 33% while media were only left out from the shortest up. Keeping the copper and leaving out the multimode fibre gave 5.7%.

## What failed in the exact programme

| Tried | Result |
| --- | --- |
| `objective_bound`, to cut off at the first order's cost | HiGHS ignores it for integer programmes, and says so only in its log. A callback now stops at that cost. |
| That cost as a row | It proved some sooner, and one programme took 28 s. |
| A limit on nodes | It does not limit the root. With presolve, one step of a programme of 4,600 variables took 24 s, and ignored even a limit on time. |
| No presolve and no sub-programmes, for all | The long steps go. But one order stayed 1.6% too dear and another 24%. So they are off only above 3,200 variables. |
| Keeping the 2,000 variables of least reduced cost | Too many have none, so the large programmes were not solved at all, and floors fell by up to 3.8%. |
| The ways of the pooled answer first, and then all | Kept. It took one order from a gap of 24% to 0.001%. |
| Starts with one model for each switch | Kept. It took one order from a gap of 17% to 3.4%. |
| Only the priced models as starts | A dragonfly that 0.7.0 built from its larger switch got no order. Each model is now tried wherever it has the ports, and so is another placing. |
| Bundles that always mix lengths | A short link took a long shuffle, which its switch's optics did not reach. Bundling like ways first took a gap of 15% to 0.08%. |
| Racks checked after the order, with a second order within each switch's room | A wiring that fitted got no order. Racks are now rows of the exact programme and of the outfit. |
| Shuffles with every link's lower-numbered end on one side | A ZCube of 248 GPUs got no order, since its two levels are one tier. Links within a tier may now run either way. |

## Random quotes

`python -m validation.quotes.solver --first-seed 800000 --earlier PYTHON` mixes every feature. The aim was 2,000 quotes with no fault. Only 500 were run, and they miss that aim.

| Of 500 quotes | Number |
| --- | --- |
| Have an order, each of which passed the checker | 439 |
| Are refused when priced | 59 |
| Have a price, but no order within their limits | 2 |
| Are proved optimal | 356 |
| Have a price that a line raises, for one placing | 0 |
| The same, by another placing | 1, by 0.002% |
| Have an order that a line raises past its gap | 1, [by 0.2%](bugs/an-order-can-beat-its-floor.md) |
| Are dearer than 0.7.0's order, which has no shuffle | 5: seeds 800052 by 1.1%, 800327 by 0.25%, 800302 and 800002 by 0.16%, and 800266 by 0.01% |
| Are dearer than 0.7.0's order, which has shuffles | 8, by up to 16%. Whether those could be cabled was not checked. |

An order took a median of 0.14 s, and at most 36 s. The widest gap was 7.7%, for seed 800052, whose exact programme is too large to try. Orders were compared without one random line of each quote, and prices without every line.
An earlier run of 300 found [wider gaps](bugs/shuffles-can-leave-a-wide-gap.md), and two wirings with no order that now have one.

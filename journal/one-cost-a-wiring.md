# Giving each wiring one cost, the one that is paid

## The problem

Since 0.8.0 a score carries a price, which may be only a floor on the wiring's order. Only finalists were ordered, and each view had to remember to price a result again.
Testers found eight bugs from that on one quote of seven parts, whose orders cost up to 74% more than their prices. The worst was a [front with beaten members](bugs/front-lists-dominated-wirings.md).

## Which wirings to order

Core-seconds of one score, on 0.8.0 and a shared machine, for a random sample of each run's re-checks:

| Quote | Sample | Fine score | Order | Slowest order |
| --- | --- | --- | --- | --- |
| `benchmarks/16k-parts.yaml` | 24 | 0.25 | 0.31 | 0.49 |
| Seven parts with a shuffle, 128 GPUs | 59 | 0.065 | 0.11 | 0.38 |
| Plain, 128 GPUs | 59 | 0.056 | 0.008 | 0.011 |

The sample missed the few orders that take seconds, so over a whole run of `16k-parts` the mean was 0.41. An order takes 0.2 to 6 kB.

| Design | `16k-parts`, of 422 re-checks | Shuffles, of 144 | What it leaves open |
| --- | --- | --- | --- |
| Finalists only, as in 0.8.0 | 22 orders | 20 | Most of the front is floors. |
| The front, until it stands still | 156, in 2 rounds | 27, in 4 rounds | A filtered pick is often off the front, and an archived campaign can order nothing. |
| The contenders, until they stand still | 181, in 3 rounds | 54, in 7 rounds | It still judges the others by their prices' power and failure rates, which are no floors. |
| Every re-checked floor (chosen) | All | All | Nothing among the re-checked |

`python -m experiments.orders_until_still.replay` gives the middle rows. They replay finished runs, and so leave out the further re-checks that dear orders call for.

The chosen design solves 2.3 to 2.7 times as many orders as the third, so I did not choose it for speed. It is the only one that is right without an argument about floors:

- A price bounds the cost alone, and on a site even that [can fail](bugs/spare-power-beats-the-price.md).
- The race decides which wirings to re-check by those that it has re-checked. With floors among those it skips good wirings, so it would have to say which to order too.
- Its orders run beside the fine scores. The others add rounds at the end, each as long as its slowest order.

An order stays a result of its own, and is no part of the fine one. Results of 0.8.0 need that path anyway, and a new quote keeps the fine score while it must drop the order.
A price that is no floor is ordered only for finalists, as before.

Bounds needed more. One is pruned by a screen, and most screens are never re-checked. So the screen's front is ordered too, until it stands still, and then every bound is held against it again. That added 45 orders to 482 on `16k-parts`.
Pruning only by ordered rivals would have been simpler, but there are none for the first 60% of a search. The proposer still breeds by prices, so on a quote whose floors are far off it looks in the wrong places.

## Reading a front

A front by prices only ever loses members, so a tally keeps nothing else. An order can bring back a result that was beaten long ago.

| Option | Verdict |
| --- | --- |
| Keep every scored result in the tally | Plain quotes would pay for it in each summary and checkpoint. |
| Keep those that only floors beat | Early in a search that is every screen. It is wrong if an order is under its price, and old summaries lack them. |
| Keep the tally as it is, and read the stage again once an order overrules a price (chosen) | It is exact whatever the orders come to, also for old campaigns and past fronts. |

An order says whether it `is_as_priced`. While all are, no code of this runs but one look at each order. Otherwise a view reads the log once more for each stage that is asked for, and keeps those results compressed. The last summary holds the true front and contenders, so that a finished campaign is not read again.
Under the whole job that was too slow, so [it is now kept up step by step](fronts-at-costs-to-pay.md).

## What it costs

Whole runs, in the evaluators' core-seconds. Each is a single run, and the later one also has 0.9.0's other changes to scores.

| Quote and budget | 0.8.0: orders, their time, all time | Now |
| --- | --- | --- |
| `16k-parts`, 1,500 | 22, 5, 268 | 527, 216, 511 |
| Shuffles, 300 | 20, 1.8, 28 | 151, 19, 41 |
| Plain, 300 | 11, 0.2, 14 | 11, 0.1, 12 |

So those two take 50 to 90% longer at these small budgets, and that small plain quote no longer. [At full size plain quotes did](fewer-and-cheaper-orders.md). Random quotes that mix every feature are worse: their orders take 0.1 to 1.8 s each, which is up to three times all their other scores together. A budget of 100,000 was not run. It re-checks a far smaller share of its wirings.
A new quote, a future and a capped copy order all their re-checked floors again. `audit`, and so `archive`, recounts each order, now on every core.
Summaries keep every order, so an archived campaign with modules leaves about 4 kB for each.

## The check

`python -m validation.quotes.fronts` searches random quotes that mix every feature, orders every re-checked wiring afresh, and compares that front with the one returned. It reads the service, the service after archiving, and the archive's file, and audits the campaign.
The aim was 300 quotes. At about a minute each there was time for 23, with seeds 810000 to 810022 and 30 evaluations, and all were exact. Seven ran on a cluster of one node and the rest on the embedded service. Three were also searched by `run`.
Later, 150 more were run before [orders were made fewer](fewer-and-cheaper-orders.md), and 28 after that. All were exact, which makes 201 of the 300. The machine had no cores for the rest. Two of the 150 [now end with an order that has no verdict](bugs/a-search-that-gave-up-barred-a-wiring.md).
In 3 of the first 16 for which it was noted, the front by prices had other members.

## Wrong guesses

- I took a plain price's figures to be its order's. With parts' own failure rates they differed, since the order gave the optics in hosts a rate of their own. That would have sent plain quotes down the slow path. A test of `is_as_priced` found it.
- I raised a question's limit on orders by the number of all re-checks, which lifted it for plain quotes too. Only floors count now.
- The audit draws the search's front again to check its checkpoints, and at first still did so by prices. It would have failed every long campaign with modules while that ran.
- A key named the last result of its wiring. Now that is often its order, which has no scores, so `explain` fell back on the screen's. A tester of the fix found it.
- I overlooked that a floor also makes a search [give wirings up](bugs/floor-makes-a-search-give-up.md). The simulation found that as soon as its prices were floors.

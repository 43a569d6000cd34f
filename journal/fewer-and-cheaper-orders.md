# Fewer and cheaper orders

## The problem

Since [every re-checked floor is ordered](one-cost-a-wiring.md), the whole job made 43,000 orders in 12,000 core-seconds, where 0.8.0 made a few hundred. All ten of its quotes are plain, and we had recorded that plain quotes cost the same as before. That had been measured on 128 GPUs with one cable.
At full size, 24 to 82% of a team's prices were marked as floors. Team 07 also made its last hundred orders nearly one at a time, for over 25 s.

## Fewer

| Change | By itself |
| --- | --- |
| **Count each switch's own cables while pricing.** The old test knew only the models in use at each speed, and supposed that each leaves a cage partly used in every switch. | Of 400 logged orders of each team, 55% had cost exactly their prices. The count proves every one of those, and none that cost more. By team it is 15 to 85%. |
| **Order at once all that a dear order lets through.** Only screens whose costs are known, or that lead at their prices, count as rivals. | Fifty near twins that all rise take two rounds, where each had taken one. |

The count costs nothing that we could measure on teams 01, 02 and 07. On teams 09 and 10 it adds 0.3 and 1.2 ms to a wiring's 3.2 and 5.1, since GPUs with unlike cables in one cage must each choose theirs. Wirings with phases keep the old test.
A new quote keeps a result's mark if its cheapest parts fill the same cages alike, and otherwise builds the wiring again. No key or cost changes.

The job then made 17,800 orders in 6,200 core-seconds. That run also had fewer fine scores, and only the first row of the next table.

## Cheaper

Processor milliseconds of one order at 16,384 GPUs, on a busy machine where repeats differ by a fifth. The first three rows keep every byte of every order that was compared: 150 with modules, 200 plain ones and 71 small random quotes.

| Change | `16k-parts` | Plain orders that cost more than their prices |
| --- | --- | --- |
| Bundles are packed with arrays, and rows are sorted as one packed integer each. Kinds of rows no longer make a list for each connector. The mender counts cages without building tuples. | 373 to 191 | Not timed apart |
| The mender no longer makes a link's record only to rank it, and a draft numbers its GPUs' cards | | 226 to 174 |
| Nor to see that it is too long for a cable | | 174 to 124 |
| A large plain order stops within 1.5% of its price, and what a device takes is looked up once | | 172 to 120, on other teams |

In the last row the solver had taken 0.1 to 6.5 s. Among 43 orders that were 0.5 to 1.05% over their prices it made none cheaper, and among 240 others one, by 0.006%. It did raise floors, so such an order now states a gap of up to 1.5% where it may have stated 0.1%.

Old and new took turns three times, on wirings that nothing was tuned on, and without that last row:

| | Before | After |
| --- | --- | --- |
| 80 orders of `16k-parts` | 389, 371, 366 | 139, 115, 130 |
| 80 plain orders of the ten teams | 320, 326, 320 | 155, 152, 144 |

A whole run of `16k-parts` at 1,500 evaluations spent 244 core-seconds on 543 orders, and then 127 on 510. Its fine scores were 30% cheaper too, by other changes or a quieter machine.

An audit recounts every order. Each of its processes had interpreted the loops until that proved too slow, and they are now compiled once beforehand. 128 orders took 14.6 processor seconds, and take 7.

## What failed, or was not built

- Counting GPUs' cards with `groupby` was slower than hashing them, as it kept 16,384 tuples alive for the garbage collector.
- Compressing a layout at level 6 saves 3 ms, and takes 5% more room. It is not used, since [room is short](bugs/a-large-order-loses-its-layout.md).
- Leaving the screen's front unordered would spare about half of the orders that are left. But a bound could then stay pruned by a floor, which `bounds_beaten` forbids.
- Mending within the price would make every plain price exact. It would change stored costs, cost every proposal what an order costs, and let an added line raise a price.

## What stands in the way

An order lays, checks and packs 50,000 links one by one, in many passes of numpy over them. Mending is a quarter of its time, the check a fifth, and the outfit and the packing an eighth each. The dearest line, a sort, has about 6%.
One compiled pass over trunks would take a few milliseconds. But the checker and the stored layout are of single links, and must run with no compiler.

Building, keying and pricing were to be halved too, and were not. They take 1.6 to 4 ms a wiring on a quiet core, and [their profile](from-genome-to-bound.md) is as flat as before: the key's SHA-256 and BLISS, which its definition fixes, are the largest parts, at about a tenth each.
Team 09's textbook builds assemble in at most 44 ms, so the 40 core-seconds of its BCubes are their scores.

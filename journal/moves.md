# One table of moves, and the origins that pay

## The problem

The local search's 87 moves were listed in three constructors, with no names, so no log could say which paid. Proposing took 3.8 ms a wiring, against an aim of 1.5.

## Which origins pay

A *find* led the front of its moment by 0.7 of a tolerance, and was still within half of one of the last front. Cells are finds in 1,000 tries, with the tries in brackets, after each run's first 8,000.

| Origin | Team 03, to 62,000 | `4k-experts`, three seeds | Four small campaigns | `4k-small-switches` |
| --- | --- | --- | --- | --- |
| Neighbours | 9 (24,000) | 7.7 (43,600) | 7.1 (105,000) | 42 (6,600) |
| Children | 4.3 (3,500) | 5.2 (6,900) | 2.6 (12,000) | 12 (590) |
| Islands | 0.2 (24,800) | 0.5 (37,700) | 0.3 (87,600) | 6.9 (7,300) |
| [Transplants](joined-rails.md#transplants) | | | | 40 (550) |
| Cover, **removed** | 0.4 (5,300) | 0.1 (16,400) | 0 (6,600) | |
| Composition, **removed** | 0 (340) | 0 (750) | 0 (1,760) | 0 (190) |

- **The cover** took up to a third of a still search, as evidence for `settled`. [The range](missing-share.md) does that work now.
- **Composition** also found nothing in 124 tries on team 10. It was not measured on team 09, whose two speeds side by side are left to the move for slower networks, its island, and crossover.
- **The islands stay,** though they find least. Without them, two seeds of `4k-experts` matched 96.5 and 97.1% after 10,000, against 82 to 94%, and 99.6% after 20,000, against 98.7 to 99.4%. But they are what opens families on [hard campaigns](islands.md), where that was not tried again.
- **No move was removed.** On team 03, four made over half of the local search's finds: all links, spans, trades, and groups with links. Most others had under 200 tries, as the search already starves them, and many are there for a miss of some other campaign.

## The cost of proposing

One proposer was told a whole job's log of team 03, and asked once for each result. These are single runs on busy cores.

| | ms a proposal |
| --- | --- |
| Before | 3.8 |
| An elite's weight is kept, and not worked out at each draw. With transplants. | 3.5 |
| An island works out only the four wishes that its brood takes, and a lone network is not rearranged | 3.0 |

**The aim is missed.** A proposal takes 8 candidates and 14 legalised wishes, at about 0.25 ms a candidate in the interpreter, and no function has over 7% of that. The surrogate and its features take a fifth.
Half as many candidates would about meet the aim, but [cost team 03 many matches](preselection.md#each-step), for 3% of the main job's work. What is left is genomes as arrays, with the moves and the legal values compiled.

Refusals and duplicates are not worth avoiding for their work: they are 9% of team 03's proposals, and 1.3% of its evaluator's time.

# Fusing the loops that build a wiring

## The problem

A million wirings are built, checked, keyed, placed and priced in the whole job. Once [the solver was gone](pricing-without-the-solver.md), that took 5 to 6 ms on light teams on a busy machine, against an aim of 2.
Team 01's profile was 33% compiled loops, 33% the interpreter, 12% numpy, 10% libc, 9% SHA-256 and 2% BLISS. Its 77 calls of loops had numpy between them, and none took over 5%.

Keys, bills and losses could not change, and servers had to go on interpreting the same code.

## The roofline

A wiring of team 01's sample has about 13,000 directed edges, 9,000 trunks and 35,000 rows. The key's definition fixes a digest of about 0.5 ms at 1.1 GB/s. Some 25 passes at 1 ns an element add 0.3 ms, so the floor is about 0.8 ms.
The passes really take 3 to 10 ns an element. I guessed that cold memory was the cause, but called again at once they were only 10 to 30% faster. They are scatters and gathers, which the compiler leaves scalar.

## What was changed

Shares are of the whole, in sampled profiles of three or four teams before and after, which were not always the same teams. The changes were not timed one by one, since repeats on that machine differed by more than any of them.

| Change | By itself |
| --- | --- |
| Upgraded cables are summed in one loop, and a GPU's trunks are found in another | Its Python fell from 6.8% to 2.9%, and the new loop takes 0.06 to 0.25 ms. |
| The labelling's steps up to BLISS are one loop, with a merge sort of its own | Little: its Python went from 3.0% to 2.8% of a smaller whole. |
| Ports are coloured by leaves only if planes do not part them, and no general graph is built for that | Python there fell from 2.0% to 0.4%, and two sorts of edges went. |
| Reach is checked after the canonical order, so that one search serves both | 0.07 ms on team 01, and 0.2 ms on team 10. A proposal that is not connected now pays for its order. |
| A job that needs only rails is checked once | Its checks had taken 0.3 to 0.7 ms a wiring in an evaluator's first hundred of teams 01, 03, 05 and 08. Python and kernels in `stranded.py` fell from 5.1% to 1.4%. |
| Edges learn their new places from their opposites, and only unusual speeds are scattered | Too little to tell from the noise |
| Losses, lifelines, networks, valleys, tiers of racks and tallies each have one loop | Their Python fell from 8% to 4%. |

## Results

`b7a5169f` and `9c8dad36` ran three times in turn on an EPYC, over every second proposal of the frozen samples. Cells are median ms for each saved wiring, for everything but the screen, with dropped and repeated proposals included.

| Team | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 | Sum, and its range |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 4.7 | 4.9 | 5.8 | 4.6 | 4.3 | 4.5 | 6.8 | 3.7 | 7.6 | 9.9 | 57 (46 to 63) |
| After | 3.1 | 3.3 | 3.5 | 3.3 | 2.9 | 2.9 | 4.7 | 2.2 | 5.4 | 7.6 | 39 (33 to 42) |

That host was noisy, and the two untimed first runs gave 47 and 48. Side by side on a busy Xeon, teams 01, 03 and 06 gained 28, 28 and 22%. So the gain is about a quarter.

Keys, bills, `needs`, GPUs cut off, lifelines, networks and families were as logged for 2,000 wirings of each team. For 4,000 random genomes and damaged lists on random quotes, so were every refusal's words, the ports' order and the lengths.
The price is compiling: the loops take 43 s where they took 30, on one busy core. Interpreting is no slower.

## What failed

| Idea | Finding |
| --- | --- |
| Prove that each cell is one orbit by breaking ties at random, to skip BLISS's list of symmetries (`experiments/labelling_short_cuts`) | That list is half of BLISS's time, and changed no rank in 600 wirings each of teams 09 and 10. But the dear groups need over 24 marks. On team 10 the proof cost 0.43 s and saved 0.14. |
| Remember BLISS's answers | 1% of its time repeats within 600 wirings. |
| Merge twins before refining, with weights that keep every hash (the same folder) | The same keys, and no gain. Searched wirings have few exact twins, and the time is in five to ten calls on small components. |
| Reuse what neighbours share | Not built. On 1,000 cores an evaluator meets about a hundred wirings of a campaign, from all over its search. |

## What stands in the way

The aim of 2 ms is missed by half as much again. Loops are now half of the time, the digest an eighth, and the rest is Python of which no line has 1%. On team 10, BLISS is a quarter.

- **The key is a digest of every row,** in an order that BLISS's labelling defines. Only a new key would spare either, and stored wirings keep theirs.
- **Every edge and trunk is handled singly,** though a genome lays them in blocks. Blocks would need a second form of every check, the floor plan and the screen's input, since cable lists have none.
- **A cold evaluator costs more than is left here.** A campaign's set-up takes 65 to 490 ms, and its first hundred wirings up to 460 ms more than they do again. With ten campaigns on each of 1,000 evaluators, that is about 3,400 core-seconds.

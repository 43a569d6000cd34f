# Where a process's memory went

**Problem.** The target is 500 MB a process at 16,384 GPUs. Searches of teams 06, 07, 09 and 10 peaked at
920, 696, 1,758 and 1,264 MB. An idle evaluator has 260 MB, of which 100 are shared libraries, so a wiring
has 240 MB to work in. No score could change by a bit, nor the counted work that decides which wirings are
put off.

## How it was measured

We reset the kernel's high-water mark before each wiring, to find those that set the peaks, and ran
`tracemalloc` on them, which sees numba's arrays too. It also counts pages that are never touched, so
each finding was checked against the resident size.

Before any change we recorded a digest of 1,548 outcomes: 1,507 screens (frozen proposals of all ten teams,
and every textbook build of the four) and 41 re-checks. A digest covers the result or the refusal, and
every estimate of work that was checked on the way. None changed.

## What was found

| What | Where it was largest | Change |
| --- | --- | --- |
| Ten bytes for each leaf and node: distances, a copy for the failure, a transposed copy, and onward capacity | 490 MB at 7,168 leaves; 170 MB where 16,384 GPUs forward | One table of two bytes, and three bits. A failure is swapped into it and out again. Detours need only know who has a single way on, which comes from the last two bits of the distances, 64 leaves at a time. |
| The same tables again, to bound a spine's failure | Fabrics of four tiers | Blocks of leaves. |
| Kept demands, at 30 bytes a row | 238 MB on team 09, whose 1.9 million rows of one all-to-all have 1,918 distinct values | Eight bytes: two leaves and a kind. |
| A demand's table jumped to all pairs of leaves when a quarter full, and grew by doubling | 930 MB of address space for one scattered all-to-all of 5.7 million rows | Only small tables jump. Large ones are sized once, from the share done. |
| Packed phases were held while scattered traffic was routed | 130 MB on 09 | They are freed once no more switches will be failed. |
| Each phase kept a row of loads for every edge in use | 47 MB on 06 and 90 on 09 | The largest wirings keep equal rows once. That took the peaks of 06, 09 and 10 from 504, 858 and 685 MB to 474, 800 and 668. |
| Detours grew by doubling | A ring of 1,366 switches with forwarding GPUs: 24 million rows for four failures | Sized from the share done: 684 to 584 MB. |
| The re-check rounded a whole table of loads, of which a tenth was in use | 88 MB | Only the uses are rounded. |
| The re-check held every transfer's fixed loads until it knew which resources are alike | 170 MB on team 10, and 3 MB afterwards | Past three million uses, each holds a number for its amount. |

One large re-check of team 06 fell from 548 to 491 MB, and one of team 10 from 643 to 497, both measured
after the screen's tables had shrunk.

The mean screen is as it was: old and new code took turns on 446 frozen proposals, and the new took 0.99
of the CPU time.

## Wrong guesses

- We took the re-check's peak for the hash tables that sort flows into classes. They were never large.
- We expected the distances to be most of it. That held on 06 and 07. On 09 the demands were more.

## What was not built

| Idea | Why not |
| --- | --- |
| Routing scattered traffic in blocks of target leaves | Each block would make the plans again. What the cache of plans holds decides the work counted for later failures, and so which wirings are put off. |
| Detours one failure at a time | The same: it changes the order in which loads meet that cache. |
| Distances in one byte | Rings of hundreds of switches are legal, so every kernel would be compiled twice. |
| Finding the onward capacities again for each batch of failures | We estimate 0.15 s a batch at 7,168 leaves, which is about a batch's own time. |

## What is left

[screen-overheads.md](screen-overheads.md) goes on from here.

The four-port ZCubes of teams 09 and 10 still pass the target. Their peak is now one scattered all-to-all,
at 28 bytes a demand and its hash table, beside 98 MB of distances and the freed memory that the C library
keeps. Routing it in blocks would mend that, at the price of a new version of the counted work. Long rings
with forwarding GPUs pass it too, by their detours, at 12 bytes a row.

## At 131,072 GPUs

The bound on a spine's failure was the largest item of 60 candidates. Where the spine is nobody's only way,
the bound is the greatest of `onward / (onward - lost)`, which falls as `onward` rises, so a vectorised
minimum over the leaves gives the same bits. That took it from 10.2 to 6.4 s, of about a minute in all. We
take the rest to be the walks through whole planes that a failure strands. One gain of that size does not
show that the target of 12 times is met.

# Spreading and failures on uneven wirings

**Problem.** On late wirings of real searches, team 10's screens took 315 ms (target 80) and team 04's 116 (target 10).
Failures were 70-80% of both. In team 10's, spreading was 40% and counting the changed links 11%. In team 04's, drafting and
patching plans were two thirds. A wiring whose GPUs forward had a table of distances of 240 MB.

**Outcome.** On a shared core, team 10 is 1.8 times as fast, team 04 1.4 and team 09 1.25, with the same scores. Both still miss their targets.
[performance.md](figures-of-0.4.0.md#the-evaluator) has the times. No function has over a sixth of an ordinary team's time.

Times here are processor times on 32 virtual cores under a load of 20 to 50, where repeats differed by up to a third. A pair
marked * shared one core at the same moment, which repeats within 3%. Other work on the screen landed meanwhile.

## What each change gave

| Change | Wirings | Before | After |
| --- | --- | --- | --- |
| Eight targets are spread at once, and changed links are compared by the sort of their healthy load | Team 10's 100 | 388 ms | 260 |
| | Six of its slowest | 3.3 s | 2.0-2.3 |
| The hops next to a target are found from its side* | Four of team 10's | 1,119 ms | 897 |
| | Four of team 09's | 254 ms | 258 |
| A plan is made once for messages of any size | Team 04's leaf failures | 145 ms | 99 |
| Links with room to spare are not spread again | Leaf failures of two of team 10's | 2,116 and 472 ms | 1,050 and 212 |
| One spreading bounds a district's switches | Failures without GPUs, on 42 of team 10's | 734 ms | 620 |
| Growth works from the distances' bits | Its share of team 10's slowest | 15% | about 4% |
| Two leaves' factors of growth never multiply | Failures without GPUs, on team 10's 100 | 55 ms | 26 |
| Pairings list only their pairs, and routes add straight to the ports* | Team 04's 100 | 123 ms | 114 |
| Traffic goes round stranded nodes in one pass* | A failure of a BCube; of two forwarding tiers | 231; 63 ms | 186; 43 |
| | Teams 06, 07, 09 and 10 | | no change |
| The distances have no column for a GPU that forwards | 5,464 leaves: the table | 240 MB | 60 |

The `slow-wirings` gained little. One failure of an all-to-all* went from 74 to 23 ms on two forwarding tiers, 81 to 57 on four,
39 to 27 on a ZCube and 141 to 134 on a BCube. On the folded one it **rose** from 147 to 176. Their time is in drafting plans that
no two pairs of servers share. Compiling takes 8% longer.

## Eight at once

We expected four times from the vectors, and got 1.6. On an all-to-all 4 to 6 of the 8 places are busy in a hop, but on a
ring's failure only 1.1 to 2.6. A core had 5 to 15 edges looked at for each hop, and nearly every edge missed the cache.

| Way to find a node's hops | Verdict |
| --- | --- |
| Look at each edge's head | Kept for all but the last level. |
| Keep each edge's bits for a word of types, and test eight edges at once | Hardly quicker. A core's bits are eight lines of cache, and missing them was a sixth of spreading. |
| List the last level's from the targets' neighbours | Chosen. Those edges stand together, and serve the next failure too. |

Failing 32 neighbouring leaves in a row in place of 4, and huge pages, were both within the noise.

## Bounds

Leaves' failures lie close together. On team 10's largest expert job, nine in ten often have over 98% of the worst one's delay.
Many tie exactly, as 412 failures with 7 results, but no automorphism shows it. So no bound on a leaf's step pays.

Switches without GPUs are different. Their true delays were 1-50% of the worst leaf's, and their bounds 1.5 to 70 times it, since
growth was applied to every link. Districts made the bound local and gave only 15%: the factor itself was 1.5 where the truth was
1.17. It was the product of two leaves' factors, which no path can both meet. Mending that gave the rest.

Simulating the likeliest suspect first, to raise the limit, saved as much as it cost, since it needs a router with that switch
apart. It is now done only once other suspects have needed one. At best it took one wiring's from 2.6 s to 1.6.

## What did not pay, or was not built

| Idea | Finding |
| --- | --- |
| Skip the runs of a listing whose sources are all far from the failure* | 2% on team 10's slowest. Left out. |
| Count a forwarding GPU's ports only in the direction that changed* | Nothing on team 07, though counting them is 40% of its slowest. Left out. |
| Bound the overlapped phase by the sum of its parts' paces, and put it off | Not built. It would spare 47-100% of that phase's failures on 17 of 19 jobs, but with 15% of slack over half on only 12. A sound bound under hashing needs that slack, since stages share links. It also needs the backward sends, which are not routed. We estimate 8%. |
| Sum the overlapped phase's changes from its parts' | Not built. Each link must still be counted, which is half of a failure now. We estimate 8% of team 10. |
| An all-to-all's demands as a product of two vectors | Not built. Gathering and entering them are 15% of team 10's wirings that take under 1 s. |
| Distances in bytes | A ring of leaves can be over 255 links long. Leaving the GPUs out saved more. |
| Keep only 112 MB of demands | The folded slow wiring needs about 175, and would list them again for each failure. The limit is 200. |
| Detours within a rack | Left. Looking for a member with a route is linear for each message, and about 6% of team 04. |

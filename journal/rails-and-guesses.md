# Alike rails, and a second guess at the worst leaf

## The problem

Bounds, screens and dropped proposals were 31,600 of the 43,100 core-seconds of a whole job of ten campaigns. The frozen samples held only the starts of searches.

We drew 300 saved wirings at random from each whole search, each with the front of its time. The figures below are milliseconds of scoring a wiring, without building it, **summed over the ten teams**,
so 1 ms is 100 core-seconds of the job. Equal runs differed by a fifth, so old and new code always shared one core at the same moment, which repeats within about 1%.

| Of 209 ms | |
| --- | --- |
| Routing healthy loads, 15 to 140 of them | 116 |
| Simulating failures, and listing their demands | 42 |
| Merging the network, distances and symmetries | 12 |
| Python, small kernels and the key | 39 |

No kernel had over an eighth, and within the largest no loop had over a sixth. A packed ring costs about 0.2 ms. At 5 ns for each of its 4,000 seats and 2,000 links, its roofline is about 0.03.
So tuning was worth little, and we looked for work that need not be done.

## What each change gains

Each row is one pair of runs. None changes an exact score by over 1e-13.

| Change | Before | After | Most on |
| --- | --- | --- | --- |
| 1 to 4 together | 208 | 191 | 09: 48.6, 38.3 |
| 5. Turns within parts of a server | 212 | 203 | 07: 14.2, 12.7 |
| 5, and 6. Unjoined rails count their ports alike | 216 | 201 | 02: 8.7, 7.0. 03: 16.6, 13.6 |
| 7. Alike forwarders are counted once, and distances are written 32 at a time | 227 | 224 | 07: 15.8, 14.9 |
| 8. A guess lists only the demands that its leaf may carry | 200 | 198 | 10: 58.3, 57.0 |

The first four were not timed apart. Each has the time that the profile gave to what it removes.

1. **Hash tables grow into their room** (6 ms). Where GPUs forward, each tally cleared room for every port, and then used a few dozen entries.
2. **A second guess** (at most 17 ms). See below.
3. **Switches without GPUs are failed under the loads that are routed already** (6 ms). Taking one out of its merged cell had meant routing and listing every load again, though no link's load changes.
4. **A step's floors are taken in kernels** (2.5 ms).

On the frozen samples, which did not guide this work, `python -m benchmarks.evaluator --every 7` times whole evaluations, with building and dropped proposals. With and without these changes, sharing a core,
the seven ordinary teams' mean fell from 17.4 to 15.5 ms. Teams 07, 09 and 10 fell from 28.6, 81.5 and 112.7 to 22.3, 74.0 and 107.1. That is one run. In an earlier one, whose two sides drifted
onto different teams, the mean fell from 17.8 to 15.7, but team 08 rose from 18.1 to 19.7.

### Symmetry

An earlier study had found that bred wirings have few symmetries. We compared the leaves that were routed with the classes that colour refinement leaves when a leaf is coloured only by its servers.
Two fifths of the routing time was on wirings with at least 1.4 times as many. BLISS then told us which of those had automorphisms that we missed.

- **Leaves that end in mid-server** (5). With 89 GPUs a leaf on two rails, turning the whole server by one moves a GPU to the next leaf. Exchanging the GPUs of each pair does not.
  But two rules say "the next GPU", and only a turn of the whole server keeps those. So a narrower turn needs every rail to be joined, and messages that stay on rails.
  Under `nic_failover: server` it says nothing of failures.
- **Ports in another order** (6). With two networks, one rail of eight often has them in the other order. Where no switch joins two rails, each may count its ports from anywhere.
  We left the order itself alone, since exports depend on it.

What is left is mostly real. Dealing 56 uplinks to 19 switches makes each plane differ, though refinement cannot tell. On team 03, rails of four ports differ by more than a rotation.
That is worth about 1.6 ms, and would hold only with every switch up, so it was not built.

### The second guess

Of 300 wirings a team, these were ruled out by some failure, but not by that of the first GPU's leaf:

| Team | Wirings | The first GPU's other leaves | The middle server's | One a third along | The last server's |
| --- | --- | --- | --- | --- | --- |
| 01 | 25 | 3 | 16 | 0 | 0 |
| 03 | 42 | 7 | 18 | 19 | 32 |
| 05 | 39 | 2 | 18 | 0 | 1 |
| 09 | 53 | 3 | 5 | 3 | 47 |
| 10 | 32 | 4 | 13 | 9 | 16 |

We had expected the first GPU's other leaves. The middle and the last now come before the drained jobs. A cheaper first guess, without the mixed phase, settled up to a quarter fewer wirings.

## Long screens

A screen of 120 core-seconds spent 7.7 s in its holder. We blamed healthy routing, but 6 s were rounds of failures that looked like milliseconds: a table divided its work by failures that had
only been put off. Its estimates now add up over rounds, and a load that is untried goes by its routing. A dense wiring's first shares, of up to 62 ms for each load, are pieces too.
That screen's turns fell to 2.8 s, and its critical path from 10.7 s to 6.2, in 13 rounds for 7. Its core-seconds read 119 and 141 before, and 161 after, on a busier machine.

## What went

Each was switched off in turn on the same exact screens. Cells are the ms of a screen's failures of switches without GPUs, and the longest in seconds.

| | 07 | 09 | 10 |
| --- | --- | --- | --- |
| With all | 13.1, 0.11 | 14.5, 0.31 | 29.9, 0.81 |
| **No bounds by district (chosen)** | 12.8, 0.09 | 13.8, 0.30 | 28.5, 0.80 |
| No growth for each load | 12.7, 0.10 | 13.6, 0.31 | 47.5, 2.02 |
| No districts, and no early try of the likeliest | 13.1, 0.10 | 14.2, 0.28 | 31.8, 1.13 |

Without the keys of what a failure leaves, or the early finish of the worst leaf so far, scoring took 7 and 4 ms more, so those stay too.

## What failed

| Idea | Finding |
| --- | --- |
| Looking geometries up by the pods of two classes (`experiments/geometry_by_standing`) | 210 ms became 209. The dear wirings have side links, and so no pods. |
| Skipping a mix or a lone stage where its least and greatest pace give the same step | They do in up to 94% of some packed jobs, but seldom in the scattered ones, which cost most. About 3 ms. Not built. |
| Sorting a ring's groups by runs of alike servers | It spares four fifths of the seats on team 05, but under half on 09 and 10, and none on 02. Not built. |
| Keeping circles between wirings | 100 wirings have 41 to 76 layouts of classes, and an evaluator of a large pool sees only so many. Not built. |
| One kernel call for a wiring | A placement is already one call and one or two for its sums. The Python around them is under 3 ms. |
| Drained jobs on shared rings | Only a fifth of wirings route them, for 8 ms, and it would change the model. Not built. |

## What is left

Failing switches without GPUs takes about 22 ms on six teams, and 14 of those are for wirings that lose servers anyway. Their objectives do not depend on it, but their saved `failure_slowdown` does.
The densest textbook builds still keep up to 700 MB of links' sums, for 137 loads.

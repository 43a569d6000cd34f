# The canonical key

## The problem

Every proposal needs a key before it can be claimed, so the key is paid for by duplicates too. It
must be exact: a wiring with two keys is scored twice, and two wirings with one key lose a result.
The budget for building, keying, placing and pricing together was 10 ms at 16,384 GPUs.

Prototype figures: BLISS took 13 ms on rail-optimized, 9 ms on HPN and 0.3 ms on ZCube, and 0.2 to
1.9 s when GPUs were left unlabelled. A key from refinement with greedy tie-breaking changed under
relabelling for 4 of 1,000 wirings. igraph 1.0's permutation has to be inverted.

## Options

CPU times at 16,384 GPUs on a busy machine, from `python -m experiments.whole_graph_key.compare`.
The first row leaves out relabelling and the digest, which the last row includes.

| | 300 search candidates, mean / worst | 114 textbook builds, mean / worst |
| --- | --- | --- |
| BLISS on the whole graph | 55 / 378 ms | 102 / 374 ms |
| Reduce first, BLISS on what is left (chosen) | 3.3 / 32 ms | 7.1 / 24 ms |

The reduction came in two rounds.

1. Colour each switch by its GPUs, refine, drop the edges of any switch with a colour of its own,
   and merge twins. The guess was that little would be left. That holds for one-plane wirings, but
   a three-tier multi-plane Clos still took 150 ms in all, and one random genome spent 1.7 s in
   BLISS. What was left was many copies of one small component, or complete graphs, and BLISS finds
   their symmetries one generator at a time.
2. Also drop edges that join two cells completely, and label each connected component by itself,
   recursively, remembering components that repeat. On the same 500 random genomes BLISS's mean fell
   from 5.8 ms to 0.02 ms. The worst since, among 500 four-tier random genomes, was 164 ms.

## What went wrong

Round 2 brought a real bug. With no edges left, two sets of twins in one cell were interleaved by
their old numbers, so a renamed 4-cycle could get another key. Six hundred renamed random fabrics
missed it, and the comparison with NetworkX on tiny regular graphs caught it. The tests now take
every graph of up to seven vertices. A one-off run of 21,000 more draws (products, complements,
repeated unions, and random fabrics) found nothing further.

## Why hashes are acceptable

Colours, twins and components are compared as 64-bit hashes. A collision could only disturb the
order, and so give one wiring a second key. It cannot merge two wirings, because the key is a digest
of the whole relabelled graph.

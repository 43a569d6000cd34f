# Three doubts about the screen

## One wiring of 1,000 differs from the twin by 2.7e-7

The twin's tolerance had been raised from 1e-7 to 1e-6 for it, on a guess at the cause. It is seed 522,
in one stage of one load, under the failure of any of 16 switches. The other ECMP seeds agree within
1e-10.

The screen and the twin hand the expected-maximum formula the same link loads, to 15 digits, so routing
is not at fault. The formula cuts the range of the peak into 509 cells, a prime so that round loads
miss the edges. Here every possible load is a multiple of 1/144,000 above the floor, and the range is
exactly 509 of those, so every load is on an edge. The twin placed two at 106.99999999999993 and
107.99999999999993, in two cells. The screen placed them at 107.0 and 107.99999999999999, in one, where
their order is ignored. With 503, 521 or 100,003 cells the two agree within 2e-13.

So the guess was right, and no score is at risk: a wiring's own arithmetic is the same on every
machine. But 1e-6 does not follow from the cause. The two loads had chances of 5% and 0.8%, and likelier
ones would differ by more, up to part of a cell, which here is 0.5% of the pace. No one tolerance
covers that and is still a test. It is 1e-7 again, and this seed is named as an exception.

## 131,072 GPUs

The twin is too slow there, and so is failing every switch. `validation/screen/largest.py` does two
things instead, on `benchmarks/128k.yaml`.

| Check | Largest relative difference |
| --- | --- |
| Ten phases, packed and scattered, on a sprayed fat tree that is 2:1 at leaves and pods, against the messages that leave each GPU, leaf and pod | 0 |
| `rail-optimized:51.2T:1x400G` with no merging or folding; its worst failure, and 20 random ones that must be no worse | 4.9e-11 |
| `fat-tree` and `rail-only` on that hardware, `hpn` and `multi-plane` on `51.2T:2x200G`; 50 random failures, except on the fat tree, where a leaf cuts GPUs off | 3.6e-12 |
| Two oversubscribed builds with partly filled pods (2,262 and 5,688 switches), the same way under `NUMBA_BOUNDSCHECK=1`; a one-off run | 1.6e-12 |

A sample could miss a worse failure, and no ZCube or forwarding wiring was checked at this size.

We also read the packed keys and the 32-bit sums. A wiring has at most 196,608 nodes and a speed is at
most 1,000,000, and each gets 20 or 21 bits. Link counts stop at 2^22. Products of two node numbers
are made in 64 bits, and loads are floats. Nothing that we found overflows.

## Two wirings dropped for effort that might have been on the front

Of 103 wirings dropped in short searches of the ten team campaigns, two had a best case that no saved
wiring matched. Both searches were replayed, and the two scored exactly. Each is beaten on all three
scores by a wiring that its search had saved.

| Campaign | Wiring | Cost | Step, s | Resilience |
| --- | --- | --- | --- | --- |
| 07 | Dropped; exact in 23 s | $95.9M | 3.560 (best case 3.500) | 0.916 |
| 07 | Saved | $93.4M | 3.523 | 0.934 |
| 10 | Dropped; exact in 15 s | $158.1M | 6.047 (best case 5.926) | 0.893 |
| 10 | Saved | $151.0M | 5.990 | 0.918 |

Their best cases were loose because the first bound on step time routes no scattered traffic.

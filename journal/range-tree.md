# Matching with a range tree

## The problem

Breeders, planners and proposers all ask whether a front reaches each of many targets. `Staircase` cut the front into slices, and made a square table of each. That costs the front's size times the root of the number of targets.
At a million results it was most of a breeder's [slowest steps](bugs/recalls-slow-a-long-search-s-end.md).

**The roofline** is two binary searches for each target, about 0.2 µs, and a sort of the front.

## Options

| Option | Verdict |
| --- | --- |
| A compiled sweep with a Fenwick tree | Breeders load no numba. Not built. |
| A binary tree, with a binary search at each level | By our count it is slower than one table where the targets are many, so both would stay. Not built. |
| **A tree of any width, whose nodes count where each prefix goes** | Chosen. A level takes two look-ups and no search. With one level it is the old table, so the depth is just chosen by cost. |

The answers are the same, since both only compare and take minima. We held them against each other on 1,500 random cases with ties, infinities and NaN.

| Front, targets | Branches, depth | Tables, ms | Tree, ms |
| --- | --- | --- | --- |
| 60, 50 | 61, 1 | 0.09 | 0.08 |
| 300, 300 | 18, 2 | 0.53 | 0.22 |
| 3,000, 300 | 5, 5 | 7.0 | 3.1 |
| 3,000, 5,000 | 5, 5 | 22 | 3.6 |
| 3,000, 100,000 | 15, 3 | 183 | 27 |
| 13,000, 15,000 | 11, 4 | 139 | 16 |
| 13,000, a million | 24, 3 | 1,324 | 321 |

Those are processor times on a busy machine. For few targets nearly all of the time is building the tree, which a caller that keeps its `Staircase` pays once.

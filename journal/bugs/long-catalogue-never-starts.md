# A long catalogue holds the breeder in its first step for minutes

Kind: a hang. Status: fixed.

Found by a model that tested 0.8.0's stated limits. With 64 switches, 18 NICs and six speeds, a campaign of 4,608 GPUs stayed queued for 322 s while its breeder took over 5 GB. With 69,120 GPUs it reached 14 GB.

Cause: four things grew with the catalogue, and all were made inside the first proposal, by every copy and successor.

- The plain list had every switch on every way to attach the GPUs, and every pair of switches for two networks.
- The ways to share a GPU's ports among up to four tiers were enumerated in every order, and only then filtered.
- Each of those ways was owed four random draws.
- The aligned list grew like the plain one.

Fix: each has a bound, and is sampled beyond it.

- A listing goes through its pairs of a way and a leaf in a fixed shuffled order, and stops at 65,000 wishes.
- Ways are built in order from those with one tier fewer, and at most 400 are kept for two tiers or more. The local search still reaches the others.
- At most 3,000 draws are owed. Wishes beyond twice the 4,000 that are owed go straight to the surrogate's candidates.

| Processor time and peak memory, for 300 proposals | Before | After |
| --- | --- | --- |
| 64 switches, 18 NICs, 4,608 GPUs | Over 300 s and 5 GB | 9 s, 240 MB |
| 64 switches, 28 NICs, eight cards, 69,120 GPUs, with the textbook builds | Over 300 s and 14 GB, with four cards | 20 s, 320 MB |

What is left is mostly the textbook builds, of which there are a few for each switch and NIC.

We had meant to draw the list lazily for every catalogue. Its first 4,000 would then come from about 50 leaves and not from all of them, so we kept the whole list where it is short.
The benchmark's longest, team 09's 107,000 wishes, is within the bounds. The list is now in another order, so a seed gives other proposals than it did.

Tests: `tests/search/test_long_catalogues.py`.

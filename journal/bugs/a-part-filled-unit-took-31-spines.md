# The textbook Clos for 31 servers had 31 spines

Kind: wrong answer. Status: fixed.

Found by comparing with NVIDIA's smallest H100 SuperPOD, which has 8 leaves and 4 spines. `rail-optimized` gave 39 switches, so any searched wiring seemed far better than the textbook's.

Cause: a leaf had as many uplinks as GPUs, and the number of spines must divide the uplinks. 31 is prime.

Fix: where one leaf holds a whole rail, it takes the fewest uplinks that give the fewest spines. Stored designs are genomes, so they keep their keys and bills.

Test: `test_the_smaller_superpods_are_the_published_ones` in `tests/fabric/test_assemblies.py`.

# A wiring that barely beats a proposal hides a much cheaper one that ties

Kind: wrong answer. Status: fixed.

Found in tests of clients, on the campaign that `init` writes. A proposal of 5.304M was told that one wiring beats it,
"for 512 less (0.01%)". The front had another for 22% less that was as fast and as resilient within the simulator's error.
The table of textbook designs, which says that it counts such ties, chose its rival in the same way.

Cause: Ties were looked for only if nothing beat the wiring outright.
Fix: The verdict and both tables name the cheapest tie whenever it costs less than all that beat the wiring.

The test is in `tests/report/test_shortlist.py`. Cost: None.

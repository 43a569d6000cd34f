# The default pick can need a second lossless class

Kind: wrong answer. Status: fixed.

Found in a review of the defaults. `lossless_classes` was 2, which takes switches that change a packet's class on its way. On others, such a pick can deadlock. Only the README and `explain` said so.

Cause: One number decided both what can be scored and what can be recommended, and 1 [would have refused ZCube and dragonfly](../lossless-classes.md).

Fix: Unless it is stated, the search refuses a wiring that needs two, and none is reused from an earlier campaign. A user's own is scored, gets `needs_second_class`, and is left out of every verdict, like a list whose counts are not checked. Stored campaigns have their 2 written out, and keep it.

A plain default of 1 was simpler, but `score` and the page would then have refused a vendor's ZCube.

Test: `tests/cli/test_lossless_default.py`.

Cost: Such a search has no ZCube or dragonfly among its textbook designs, and refuses a wiring only after it has priced it. One class matched 99.5 and 99.9% of two earlier fronts. The benchmarks and the fault tests state 2, so their work is unchanged.

# With a tight `max_cost` a campaign ended `exhausted` and empty, though wirings fit

Kind: wrong answer. Status: fixed.

Found in tests of workers, with a limit just above the cheapest wiring of 2,048 GPUs.

Cause: 20,000 refusals in a row were called `exhausted`. With nothing saved there was nothing to breed from, so the search only drew at random.

Fix: A refusal says how far over the limit it is, and the nearest misses are bred from. `exhausted` is said only when the enumeration of the
space has run out and no wiring was left out. Any other early end is `stalled`. A running search that has built nothing says which limits keep wirings out.

Test: `tests/search/test_explorer.py`, on a tight limit and on a long run of refusals.

Cost: `stopped_because` has a new value, which most campaigns that said `exhausted` give.

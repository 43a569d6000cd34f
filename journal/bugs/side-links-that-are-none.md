# A wiring's family says "side links" where it has none

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. It showed in 1 of 4,000 wirings of one search, whose further links ran from leaves to spines.

Cause: every bundle in a genome counted as side links. Fix: only one between tiers of one depth does, and the others are called
"further uplinks". The name is still read from the genome, and not from the graph.

The test is in `tests/report/test_describe.py`. Cost: a search counts such wirings as a family of their own.

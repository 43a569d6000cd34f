# Archiving on a service drops a pick that is off the front

Kind: wrong answer. Status: open.

Found by reading the code, while [the recommendation](../one-recommendation.md) was mended. A pick can be off the front, if it loses less
time to failures or a power filter excludes what beats it. A service keeps only an archived campaign's fronts and marked results, so it
then recommends the best of those. The archive's own file still gives the right pick.

Without a GPU price it did so in silence, and so did `export recommended`. The recommendation and every role now come with a warning, which is no fix:
the stored summary would have to keep such results too, and that was not tried. On four searched campaigns at five prices, no pick without filters changed. Under
100 random budgets, 6 did, on one campaign at one price. The test is in `tests/report/test_verdicts.py`, and is
expected to fail.

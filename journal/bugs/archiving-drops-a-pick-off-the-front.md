# Archiving on a service drops a pick that is off the front

Kind: wrong answer. Status: fixed.

Found by reading the code, while [the recommendation](../one-recommendation.md) was mended. A pick can be off the front, if it loses less
time to failures or a power filter excludes what beats it. A service kept only an archived campaign's fronts and marked results, so it
then recommended the best of those. So did a running campaign, and a view of over 10,000 screens. On four searched campaigns at five
prices, no pick without filters changed. Under 100 random budgets, 6 did, on one campaign at one price. A warning was added first, which was no fix.

The fix: the *contenders* are the results that none beats in cost, useful step time, step time, resilience and power together. Only they can
come first under any filters and any price, and ties are broken in their favour. A server finds them from the log when asked, and follows
it from there. They are stored in the summary when a campaign ends, so that archiving in a full store keeps them too. Whatever does not read every
result asks for them, at `GET …/contenders`.

Left as it was: what an earlier release archived has no contenders, and keeps the warning. So does a campaign that an earlier release ended,
if it is archived while the store refuses writes. Where only the contenders are at hand, firmness chooses its rivals among them.

Cost: 17 µs of a server for each result, once, at the campaign's end or when asked (one run of 3,000 screens at 64 GPUs). That run had 124
contenders for a front of 99, and 70 for a fine front of 63. A summary has two more fields, which older releases ignore.

Tests: `tests/service/core/test_contenders.py`, `tests/cli/test_archived_picks.py` and `tests/report/test_verdicts.py`.

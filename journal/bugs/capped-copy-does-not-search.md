# A capped copy weighs only the wirings that its campaign has found

Kind: a wrong answer. Status: open, and measured.

The author of capped copies [noted it](../capped-copy-stays.md), and had not measured it.

## How much it misses

`python -m benchmarks.capped` holds a capped question against a search that has the cap as its limit from the start. The campaign has 256 GPUs, 600 evaluations and optics that are cooler but dearer. The figures are of the search at bfa0a82b.

| Cap, as a share of the pick's order | Seed 0 | Seed 1 |
| --- | --- | --- |
| 97% | The same pick | The same pick |
| 90% | The same pick | The same pick |
| 80%, which is about the cheapest wiring's | No pick, where the search has one | It trains for 27% more |

The missed wiring is not one that is good only under the cap. Scored in the campaign itself, it joins that front. So the campaign's own search, whose verdict was `moving`, had missed it, and a plain `--max-cost` would have missed it too. No wiring was seen that only a cap makes good.

## What was tried

Each row is one run, for the last cap and seed 1. In this run the copy had no pick.

| The copy | Core-seconds | Its pick trains for |
| --- | --- | --- |
| Prices again, and does not search (kept) | 2.5 | There is none. |
| Also searches 150 wirings, as a future would | 31 | 18% more than the best known |
| Also searches 600 | 60 | The best known |
| Does not search, but its campaign has 3,000 evaluations | Not measured | 14% more |

A short search costs 12 times as much as that copy, and still misses. Under a cap that few wirings keep, it also hunts for minutes before it gives up. So it is not paid for every cap.

Mended: a copy with no wiring said "The front is empty", of a campaign whose front was not. It now says that nothing passes, and how to search under the cap.

Tests: the last two of `tests/service/web/test_short_searches.py`. One follows that advice, and the other is expected to fail.

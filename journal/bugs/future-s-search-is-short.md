# A future's short search can miss a wiring that is good only there

Kind: a wrong answer. Status: open, and narrower.

The author of what-ifs noted it, and had not measured it. A regret is against the best wiring found, so a miss understates it.

## How much it misses

`python -m benchmarks.futures` holds each future's usual search against one of 4,000 evaluations. The campaign has 256 GPUs and 600 evaluations, and each row was run with two seeds.

| Future | Usual search, about 310 evaluations | 4,000 evaluations | Missed |
| --- | --- | --- | --- |
| Wide expert groups | 16 to 20 core-seconds | 82 to 88 | Nothing |
| Other prices of switches | 12 | 51 to 63 | Nothing |
| Both | 18 to 22 | 95 to 116 | Nothing |
| Random traffic | 16 to 19 | 69 to 72 | 0 and 0.09% |
| The same, on parts at 30 times the price | 21 to 25 | 90 to 93 | 2.32% with both seeds |

## What was tried

| Attempt | Result |
| --- | --- |
| Take over the bounds where prices or limits change (kept) | Such a future now weighs every wiring that the campaign knows. Before, it lacked up to nine tenths of them. On 128 GPUs and 3,000 evaluations, one such future took 15.1 core-seconds where 0.8.0 took 7.5, mostly in further re-checks. That is one run of each, with all the other changes between those releases. |
| Screen today's finalists in every future, and make futures again after an extension (kept) | No finalist is missed any longer. |
| Climb from the future's best, through all the neighbours of six leaders in turn | On the last row it made 248 more screens. It gained 0.17% by the screen, and nothing by final scores. |
| A larger budget | On the last row, after that climb, 1,000, 2,000 and 4,000 evaluations gained nothing. So even four times the cost finds that wiring only in some runs. |

Neither helped with the search of that time.

## With the later search

Once the search added parts at a useful size, a larger budget did help. So a future now searches up to 800 wirings of its own, where it searched 200. These are for the last row's future, after a campaign of 3,200 evaluations. A miss is against the best wiring known, a mesh of six switches.

| Seed | With 200: core-seconds, and the miss | With 800 |
| --- | --- | --- |
| 0 | 22, 2.32% | 44, nothing |
| 1 | 28, 2.50% | 51, 0.55% |
| 2 | 24, 0.73% | 35, 0.55% |
| 3 and 4, run after the choice | Not run | 37 and 33, both 0.73% |

The first three reached 800 by an extension. It costs such a future 1.5 to 2 times the core-seconds, at 256 GPUs. No other future or size was measured.

A future still searches at most a quarter as many wirings as its campaign has. After a campaign of 600 evaluations, it missed 3.9% and 2.5% with two seeds, and 0.73% with `--evaluations 1000`.

For a future that is far from today, raise `--evaluations` or submit it as a campaign.

Test: `tests/service/web/test_short_searches.py`, which is expected to fail. After a campaign of one evaluation, the future's best trains for 2.5% more than a mesh of six switches.

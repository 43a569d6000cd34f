# A replay could end before its busiest link could

Kind: wrong answer. Status: fixed.

It showed while tracing screens that seemed 25 to 50% too slow. On one wiring of team 10 whose GPUs forward traffic, a scattered wide all-to-all took these multiples of the ideal step:

| The screen | The paced simulation | The busiest link's bytes over its capacity | A replay | A replay now |
| --- | --- | --- | --- | --- |
| 3.82 | 3.67 | 3.47 | **2.27** | 3.62 |

Cause: the replay of last resort keeps only so many hot spots, here 733 of 2,596. It ranked them by the sum of each transfer's load, over that transfer's greatest. So a ring that runs once counted as much as an all-to-all that runs 256 times, and the links that carry most were left out. Forwarding had nothing to do with it, except that it makes many links unlike.

We had taken that replay for a rare one. It serves most wide all-to-alls of teams 09 and 10, and most scattered jobs of teams 01, 03, 06, 07 and 08. Few fell below the floor, but many were too fast.

These are the replays of 14 random re-checks a team that took over 1.5% off pacing. Each is held against the same replay over every link that pacing loads to 90%. Figures are the mean and the worst miss of the replayed step, in percent.

| Spots kept, besides each transfer's busiest | Team 10 | 09 | 03 | 06 | ms on team 10 |
| --- | --- | --- | --- | --- | --- |
| Before: 110 to 310, by normalised load | -3.4, -11.9 | -0.5, -4.6 | -0.3, -2.9 | -0.4, -2.1 | 9 |
| **Failed:** the 256 with the most bytes | -1.4, -2.5 | -0.4, -3.7 | -1.6, -5.8 | -0.8, -3.7 | 15 |
| **Failed:** for each transfer, the 8 of its links with the most bytes | -1.5, -2.8 | -0.1, -1.6 | -1.3, -4.4 | -0.4, -4.4 | 16 |
| **Failed:** the busiest under 1,024 random sets of transfers | -1.4, -2.7 | -0.4, -1.9 | -0.9, -1.9 | -0.9, -2.9 | 9 |
| The busiest under each pair of transfers | -0.9, -1.7 | -0.1, -0.8 | -1.3, -2.9 | -0.4, -3.1 | 10 |
| The 256 that pacing loads most, and 32 by bytes | -0.9, -2.1 | 0.0, -0.7 | -0.3, -2.6 | -0.2, -1.5 | 14 |
| The same with 512 | -0.6, -1.5 | 0.0, -0.5 | -0.1, -0.7 | -0.3, -1.2 | 29 |

Our first guess, ranking by bytes alone, mends the floor but is worse than before on two teams: it loses the links that bind for a short time.

Fix, in three parts:

- The last resort ranks spots by their load under pacing, from 90% on, and keeps 2.5 times as many. That is about 300 on teams 09 and 10, and 600 on teams 03 and 06.
- Every kind of replay keeps the 16 resources with the most bytes, whatever their load under pacing. That load was as low as 92% for the fullest link, where replays had started from 99.9%.
- No replayed step is less than the floor.

Test: `tests/simulate/fine/test_volume_floor.py` holds pacing, every kind of replay and all three stages to the floor on seeded cases.

Cost: about 1% of a fine score.

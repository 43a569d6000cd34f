# The screen misjudges what neighbours cost a tenant on a thin fabric

Kind: wrong answer. Status: open.

The model that built mixes found this with `python -m validation.screen.tenants`. A scattered tenant's slowdown is 6 to 9% off the final stage's in root mean square, and at worst about 30% either way. With a switch down, one small tenant's screen is 53% too slow.
Fine and final scores simulate the neighbours, and picks go by those. So this can only mislead a search.

Cause: the screen mixes a load's pace alone, A, with its pace beside all its neighbours, J, by one share u. That knows nothing of which neighbour shares which link, or of when it sends.

These rules were tried against final scores of seeds 0 to 23, and of 35 mixes of 64 GPUs with their worst switch down. Each cell is the mean error and its root mean square, in percent:

| Rule | Spray | ECMP | A switch down |
| --- | --- | --- | --- |
| As built: A + (J - A) u | -0.3, 6.0 | -3.3, 9.3 | +1.1, 3.5 |
| u may pass 1 | -0.2, 5.7 | -2.9, 8.6 | +1.1, 3.5 |
| The same, with six rounds of duties | -0.1, 5.7 | -2.8, 8.6 | +1.1, 3.5 |
| Rates are mixed, in place of paces | -1.2, 5.9 | -5.1, 9.8 | 0.0, 2.5 |
| The neighbours' duties are those while the tenant sends | -0.2, 6.0 | -3.2, 9.4 | +1.2, 3.7 |
| Those two together, as for two senders that share a link equally | -1.1, 5.9 | -4.8, 9.9 | +0.2, 2.6 |
| Whole steps are mixed, so that overlap hides no burst | -0.1, 6.1 | -3.3, 9.3 | +1.2, 3.6 |
| Whole steps' rates are mixed, and u may pass 1 | -0.4, 5.5 | -4.0, 9.0 | +0.5, 2.5 |

None moved the worst case by more than a few points, and the differences are within the luck of 48 tenants. So none was kept. The error does not lie in how A and J are mixed.

We then traced the worst case, an all-to-all beside two other tenants. J has the neighbours' mean traffic, but each is on or off. Whichever leaf has busy neighbours sets the pace, and the mean of that peak is above the peak of the means.
So `experiments/tenants_on_and_off` gives each state of the neighbours its own sum. These are 240 tenants of seeds 0 to 59, with the lowest and the highest error:

| Rule | Sums for each load, of n neighbours | Spray | ECMP |
| --- | --- | --- | --- |
| As built | 1 | -0.9, 6.0 (-31, +13) | -3.9, 9.8 (-36, +30) |
| All on at once, times the mean duty | 1 | -0.9, 7.7 (-33, +17) | +2.6, 10.3 (-27, +41) |
| A J for each neighbour | n + 1 | -1.3, 6.2 (-30, +19) | -0.5, 9.0 (-28, +37) |
| Every state of neighbours | 2 to the n | -0.2, 4.5 (-22, +19) | +0.6, 8.9 (-26, +38) |
| Every state of their rounds | About 4 to the n | +0.1, 4.3 (-20, +19) | +5.2, 11.2 (-19, +42) |
| The same, mixing rates | The same | -0.8, 4.1 (-20, +14) | +1.2, 8.9 (-24, +36) |

Even every state takes off only a third under `spray` and a tenth under `ecmp`, and fails the test. A mix may have 15 neighbours, so none was kept.
More draws were a wrong guess too. The mean of eight scattered draws had an error of 7.1% on seeds 12 to 23, where one has 6.0, and left the worst case as it was.
Tenants that are the same job are [a case apart](equal-tenants-take-the-slowest-s-step.md), and keep step in the screen.

Test: `test_the_screen_is_near_the_final_slowdown_of_scattered_tenants` in `tests/simulate/test_together.py`, which is expected to fail.

# The time of a campaign, measured twice

Both sets are `benchmarks.campaign --evaluations 5000`, three runs in turn with three of 0.4.0, on 32 cores. These are medians.

| Commit | Wall time, s | Of 0.4.0 | Core-seconds in screens | Of 0.4.0 | In re-checks | Of 0.4.0 |
| --- | --- | --- | --- | --- | --- | --- |
| `f27f9fa` | 61.6 | 39.7 | 289 | 168 | 1,106 | 593 |
| `2d87af6` | 76.4 | 41.0 | 308 | 178 | 1,546 | 574 |

Nothing in the search, the simulators or the workers changed between the two. The changes on this path were a status in one read, a submission that is repeated, and the shortlist's rule.
Nearly all of the difference is evaluators' time in re-checks, which depends on the wirings that a run happens to find: 0.4.0's own three runs in the second set took 530, 574 and 906 core-seconds there.
So it is probably chance, but the two commits were not timed against each other. The manual gives the later, slower figure.

## A whole budget, with bounds

`examples/16k.yaml` at 100,000 evaluations on 32 idle EPYC cores, 0.5.0 and `836c940` in turn. The host slowed the first pair.

| | 0.5.0 | With bounds, shared loads, allowances and the budget of re-checks |
| --- | --- | --- |
| Wall time, s | 403, 363, 316 | 176, 154, 157 |
| Core-seconds in screens and bounds | 6,954, 6,556, 5,528 | 3,061, 2,729, 2,675 |
| In dropped proposals | 726, 774, 519 | 178, 165, 145 |
| In fine re-checks | 3,568, 2,950, 2,864 | 797, 645, 698 |
| In final scores | | 125, 112, 120 |

An evaluation takes 29 ms here, where frozen samples of the starts of the ordinary teams' searches give 16. This campaign is not one of those teams, but team 06's cost also doubled within its sample.
So do not judge the budget by those samples until they cover whole searches. About 12 s pass between the search's end and the command's, with most cores idle.

# The time of a campaign, measured twice

Both sets are `benchmarks.campaign --evaluations 5000`, three runs in turn with three of 0.4.0, on 32 cores. These are medians.

| Commit | Wall time, s | Of 0.4.0 | Core-seconds in screens | Of 0.4.0 | In re-checks | Of 0.4.0 |
| --- | --- | --- | --- | --- | --- | --- |
| `f27f9fa` | 61.6 | 39.7 | 289 | 168 | 1,106 | 593 |
| `2d87af6` | 76.4 | 41.0 | 308 | 178 | 1,546 | 574 |

Nothing in the search, the simulators or the workers changed between the two. The changes on this path were a status in one read, a submission that is repeated, and the shortlist's rule.
Nearly all of the difference is evaluators' time in re-checks, which depends on the wirings that a run happens to find: 0.4.0's own three runs in the second set took 530, 574 and 906 core-seconds there.
So it is probably chance, but the two commits were not timed against each other. The manual gives the later, slower figure.

# The chain after the last screen

## The problem

On 1,000 cores, nine tenths of the cores idle for the last 13 to 15 s, while teams 09 and 10 go through last screens, fine scores and final scores in turn.
In one run a few long screens added 20 s. **None of the changes to the ending below is in the product.** They are patches in `experiments/ending`, and none ran on a cluster.

## The order of the work

[The earlier replays](ending-a-campaign.md) took re-checks to cost 1.7 times their counted work. They now cost three times, as on the cluster, of which 3 s is serial.
Cells have the seconds to `done` and the core-seconds of re-checks, for each replay of the logs of seed 101. The replay has no long screens.

| | 09, 450 cores | 10, 550 cores |
| --- | --- | --- |
| As released | 35.3, 34.1; 5,138, 4,753 | 33.4, 33.0; 4,256, 4,261 |
| **Dear fine scores of the slow end go after screens** (`slow_fines_last.patch`) | 31.2, 30.4; 5,217, 4,663 | 31.6, 31.4; 4,226, 4,269 |
| That, and the fast end is first covered at 65% | 32.5, 31.6; 5,000, 5,062 | 32.6, 32.8; 4,590, 5,068 |
| The same at 50%, so that finalists are scored by 80% | 33.3, 32.5; 5,471, 5,603 | 34.0, 34.0; 5,014, 5,332 |
| The second row, with a wave at 75%, and twelve challengers' finals sent with their fines (`speculative_finals.patch`) | 31.0, 32.1; 5,840, 5,895 | 31.8, 33.8; 5,253, 5,258 |

The last row's settings were `EARLY_WAVES=(0.75, 0.985)`, `REHEARSAL=0.76`, `FEW2=0.5`, `SPEC=12` and `STICKY=True`.

**Wrong guess:** that speculation would save a round. In every replay, late fine scores brought at least one finalist that had not been guessed, and one costs the whole round.

The second row gains 2 to 4 s for nothing, but is unfinished. Until the first fine score is in, it takes re-checks to be dear, and that delays a light campaign's finalists:
`test_a_long_search_scores_finalists_before_its_last_screen` fails. Taking them to be cheap passes, but a large cluster would then lease the whole wave before it learns better. Two earlier signals would do:

| Mean counted work, s | Teams 01 to 08 | 09, 10 |
| --- | --- | --- |
| A fine score | 0.19 to 0.55 | 2.2, 2.9 |
| A textbook build's fine score, which is owed anyway and could go first | 0.13 to 0.52 | 2.2, 2.4 |
| A bound | 0.003 to 0.008 | 0.016, 0.023 |

## The last screens

We scored the last six screens of teams 09 and 10 again. Nine needed allowances of 1/8 to 1 s, and took 0.5 to 12 core-seconds, since a contender may take eight times its allowance.
The budget that is left limits allowances. But a copy is told only what is saved, and thousands more are in stock or in flight, so a long wiring can be among the last to be leased.

`tapered_returns.patch` counts those as spent, and lets the limit on returns fall with the square of what is left. To estimate the loss, we dropped from a log's last 30% the wirings that need more than that limit.
Team 09 lost none of the 20 that mattered. Team 10 lost 14 of 119, and still matched 99.8% of its own front, and all near the fastest. The time that it saves was not measured.

## Copies on workers that vanish

A silent copy is given up after 6 s, but a worker counted as present for 10 s. So when many vanished together, a replacement often went to another of them, and was given 20 s for its first answer.
Workers that have been silent for 4 s longer than another now come last. This is in the product.

With the placement alone in virtual time, 16 copies, and 38 of 125 workers gone, 79 of 100 campaigns took 26.5 s to have every copy on a live worker. Now none takes over 6.25 s.
That leaves out the time to tell a new copy its history. The time that a new breeder needs to reach its full rate was not measured.

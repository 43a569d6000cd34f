# Where a final score's draws go

## The problem

[A lucky finalist was the pick](bugs/noisy-finalists-decide-the-pick.md), with a regret of 0.87%. A quarter of team 01's 136 final scores had errors of 0.38 to 0.66%.
Teams 09 and 10 could not be given longer final scores, since those end the whole job.

## Where the variance was

For that pick, in percent of each placement's step:

| Placement | Weight | Draws, of which replayed | Error from paced draws | From replays | From short cuts |
| --- | --- | --- | --- | --- | --- |
| Packed | 0.45 | 4, 4 | 0.08 | 0.06 | 0.16 |
| Drained | 0.45 | 29, 4 | 0.31 | **0.80** | 0.46 |
| Scattered | 0.1 | 19, 2 | 0.77 | 0.14 | 0.08 |

Most of it came from the limit of four replays, which took 0.08 s each in a score of 8.9 s. Paced draws stopped at 29 because the error of short cuts loosened the aim.

We then ran 48 drained placements under two seeds each, on seven such wirings. One replayed draw spreads by 2.0 to 3.3%. The placement explains up to 40% of that variance, and hashes the rest.
Planning and routing a draw take 14 ms, a sketch 1 ms, pacing 5 ms, and a replay 42 to 93 ms, or 427 on one wiring.

## Options

| Option | Numbers | Verdict |
| --- | --- | --- |
| Common random numbers | Placements are already common. With the same seeds too, the wirings' steps correlate by -0.19 to 0.63, and by 0.13 at the median. | Too little |
| Stratified placements | At most 40% of the variance here, though all of it on the two small campaigns where seeds change nothing | Not built |
| The screen as a control variate | It draws no hash, so the same 40% is its ceiling | Not built |
| A run-off among the leaders | It would spare the work on clear losers, but needs a stage, keys and one more round | Not built |
| Sketches in every paced draw | They correlate with replays by 0.97 or more. But a draw costs more, so variance times processor time ranged from twice as much to less than half. | Tried, and not kept |
| Neyman's allocation within each job, with the aim still loosened by short cuts | The three worst fell from 0.31-0.49% to 0.16-0.21% | Not enough |
| The same with no loosening, and 16 s shared by weight | Team 09's draws took 15 to 21% more work | Too dear there |
| **Neyman's allocation over the jobs together, within 13 s for all draws** | Below | Chosen |

The limit includes the first round, which heavy campaigns spend most of it on. No draw of over 0.7 s is repeated, and a round must remove a quarter of the variance.
The aim went from 0.07% to 0.1%, so that quiet wirings pay for no more than they need. Hundreds of draws of 20 ms would each have been a piece, so they travel in batches.

| Wiring | Error from draws and seeds, %: before, after | Processor seconds in draws: before, after |
| --- | --- | --- |
| Team 01, the lucky pick | 0.40, 0.10 | 2.5, 10.4 |
| Team 01, the noisiest | 0.49, 0.11 | 2.2, 9.7 |
| Team 01, with replays that cost twice their count | 0.20, 0.10 | 5.8, **29.6** |
| Team 01, a quiet one | 0.11, 0.08 | 1.0, 2.0 |
| `256-hashed`, the noisiest | 0.31, 0.15 | 2.0, 6.4 |
| `288-forwarding`, the noisiest | 0.31, 0.15 | 1.7, 4.1 |
| `320-dual-ports`, the noisiest | 0.50, **0.22** | 0.3, 2.2 |

These are the scores' own estimates. Small clusters stop at one draw for each GPU, or 48, since most of a draw's time is not counted there and every worker's self-test makes final scores.
Teams 09 and 10 spent 11.4 to 14.8 counted seconds on draws before, for errors of 0.18 to 0.27%. They were not timed under the chosen rule, which gives them about the same work.

## Regret

The three cases that [had missed](regret.md#team-01s-misses), on the same log, with every final and reference score made again:

| Question | Before | After |
| --- | --- | --- |
| `--gpu-price 15000 --max-cost 50128954` | 1.24% | 0 |
| `--gpu-price 5000` | 0.55% | 0.27% |
| `--gpu-price 5000 --max-watts 755267` | 0.52% | 0.11% |

The rule was chosen on this campaign's wirings. **There is no figure for new seeds at this size.** We ran two of team 01 and one of team 08 on 32 cores, old and new in turn, but allowed each only 135 s, and none finished.

## Wrong guesses

- That a run-off was the cheapest cure. The noise came from two limits, and the missing draws were cheap.
- That draws buy nothing beside a larger error of short cuts. That holds for one score's error. But luck is independent between finalists, and the pick selects for it.
- That more draws would bring the whole saved error under 0.18%. Against a replay of every flow, five of the lucky pick's replays missed by +0.13, -0.16, -0.56, -0.28 and -0.05%.
  So its 0.2% for short cuts is real. We assume that like wirings share most of it. The reference for regret has the same short cuts, and cannot show that.

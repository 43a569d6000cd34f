# Shortening the race's chain

## The problem

On 1,000 cores, [the race](race.md) took 170 to 290 s from a campaign's last screen to `done`, even on light teams. The aim is 5 s.

- It had 102,000 bounds screened over ten teams, 200 at a time. Team 04 had 29,000 screened for 633 re-checks. Without every wiring that had been a bound, the ten fronts still matched 99.65 to 100% of themselves.
- A round's plan took 2.3 s and a question's 1.3 s, in the breeder's loop. Hearing a result took 78 µs there.

**The roofline.** With cores to spare, a round is a plan, a fine score and a trip through the log: about 0.7 s. Finalists take two rounds of about 1.5 s. So 5 s allows three rounds of the front after the last screen, and most work must be done before it.

## How it was measured

`validation.replay` runs the real planner and queues by a simulated clock, over a log's own screens and bounds. A search takes 20 s, a trip 0.2 s, a score its counted work, and a plan its processor time on a machine about twice oversubscribed.
The logs are the ten teams' whole runs of 100,000, with one seed.

**Most figures below use stand-in scores.** Real ones were too dear to tune on. Where a log lacked a fine score, one was drawn from the regression on all known ones. A bound's screen took the slack of a like bound.
The reference front has only real scores, each drawn towards its like. That flatters any policy whose scores are in it, and one run's share varies by about 0.3 points. Teams 01, 02, 03, 06, 07 and 10 were tuned on.

## What was built, and what each gains by itself

| Change | Gain |
| --- | --- |
| A planner in its own process, with one set of tables | The breeder keeps only queues. Hearing takes 55 µs, off its core. |
| A bound counts at its own scores, by the screens' regression | Bounds screened on team 02: 18,000 to 1,100. On team 01: 5,700 to 2,900, but 2,800 re-checks for 2,000. |
| Times its *tightness*, learnt from screened bounds | Team 03: 5,600 to 2,600 bounds, and 6,100 to 4,600 re-checks |
| The least chance grows with the log, from 0.5 to 2% | With 3%, team 03: 3,900 to 3,200 re-checks, and 12 to 7 plans |
| Risks are scaled by what earlier rounds bore out | Team 07: 7,700 to 5,700 re-checks. About 10% elsewhere. |
| A start at 60%, in place of 85% | With 65%, endings 2.3 to 2.9 s shorter, for 8% fewer to 13% more re-checks |
| Rounds of 600 or half of those known, and of at least 64 | Not timed apart. Without the least size, team 02 ended in rounds of two and three. |
| A tight screen is re-checked with no further plan | One plan less for each round of bounds |
| "Behind the front" on a grid | 190 to under 10 ms a plan |
| Inverses by halves, in matrix products | 250 to 130 ms a plan |
| Last estimates are kept for wirings with no hope, and the first pass is in single precision | 980 to about 130 ms of guesses a plan |
| The ranking is kept between rounds of finalists | At 8,500 re-checks, such a plan takes about 0.9 s |
| Downtimes are kept, and the shortlist's ties are skipped | A question's plan: 0.55 to about 0.35 s |

A plan takes 0.5 to 1 s with a front's round, on that machine. The aim of tens of milliseconds is missed: see the last section.

| Team | Bounds screened: before, after | Re-checks | Ending, s | Matched by the front | By any re-check |
| --- | --- | --- | --- | --- | --- |
| 01 | 5,657, 578 | 2,023, 1,851 | 3.7 | 99.1 | 99.6 |
| 03 | 17,369, 1,517 | 3,698, 3,354 | 4.7 | 99.9 | 99.9 |
| 06 | 2,842, 5,589 | 2,336, 8,269 | 15.1 | 99.3 | 99.8 |
| 10 | 14,420, 1,428 | 2,596, 3,241 | 9.0 | 99.4 | 99.8 |

Those took fine scores at 0.3 of the logged work, which is about today's. Near the fastest all matched 99.9% or more, and overpaid at most 1.7%.
The last two columns differ by wirings that were re-checked, but that a luckier score pushed off the front.

**With real scores,** team 07 was replayed under the cheaper fine stage: 2,881 bounds screened, 4,856 re-checks, 20 finalists, and an ending of 7.4 s. The reference had 6,681 fine scores, from wider policies, and the logged run's front.
By fresh scores its front matched 99.9%, and 99.8% near the fastest. Its one miss stayed under final scores, and overpays by 2.5% by fresh fine scores and 4.9% by final ones. **That misses the aim of 3%.** It was a screen that was never re-checked. Neither a first pass that keeps small risks of an overpay, which stays, nor an aim of 2% chose it.
No other log was judged by fresh scores, and none that was not tuned on. Stand-in scores matched 99.9% and 100% on the untuned teams 08 and 05. So did 100% on the untuned team 09, with 2,834 re-checks and an ending of 7.1 s, but against only 1,141 real scores. No regret was measured again.

**On 1,000 cores,** before risks were scaled by earlier rounds, the ten teams made 35,800 fine scores in 26,700 core-seconds, on cores a third slower than usual. Their endings took 7 to 53 s, mostly with no core to spare, and team 10 did not end.

## The promise of 0.7.0

The first race called a challenger likely by the median gap, and its check had been weakened to fit. Both are as in 0.7.0 again: the largest gap, and no allowance for luck. The ten best by their fine scores are finalists again too.
A run of `validation.history` without faults held all 54 promises, with 19 settled questions checked for challengers.

**It is dear where one re-check gains far more than the others.** On the logs that lacked the rule, these were left:

| Team | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The gap, % | 1.4 | 0.9 | 1.1 | 1.3 | 2.1 | 3.1 | 1.6 | 1.0 | 1.3 | 1.7 |
| Screens and bounds within it | 150 | 236 | 7 | 467 | 1,542 | 6,547 | 1,027 | 57 | 197 | 269 |

Each further re-check can widen the gap. One invented outlier took team 01 to 13,000 re-checks.
0.7.0 also re-checked whatever would win if it shed as much of its delay as any wiring had. That rule was never checked, and the estimates still stand in for it.

## What failed, and wrong guesses

- **"Bounds are tight."** The median screened bound equalled its screen, but only because the old regression chose those. The bounds that look best are the loose ones: a failure's search was cut short, and their resilience is 3 to 4% too high at the median. Counted at face value, they bore out 5 to 10% of their risk, where screens bore out 50 to 100%.
- **Early rounds at loose tolerances,** from 10% of the budget, saved no re-check and no time. The fronts were 0.2 to 0.3 points worse on two teams, probably because more lucky draws push good wirings off.
- **Halving the earlier rounds' evidence at every round** let small rounds pull the scale back to 1, so the race woke again: 21 plans on team 07. Evidence now fades by the risk that a round promised.
- **Twice the allowed misses** saved 30% of the re-checks, and matched 99.3 to 99.7%. It was not kept.
- **Challengers from 70% of the budget** were chosen against a poor best. They start at 85%.
- **Bands kept between rounds** were not built. Thirty new scores touch 87% of them.
- **A stopped run** was not built. It would save half of a light team's score, and needs a new stage in the log.

## Later questions, and the time left

A request now screens and re-checks side by side, and orders its finalists while they are scored. Nine questions on team 01 took 3 to 8 s on a simulated 32 cores, and one 11.7 s. Plans were 40 to 50% of that, and reading the log is not counted.

`left_s` is the work that is left, over the recent pace. It takes eight fine scores for the root of the budget, and 20 final ones. In one run of `512-experts` at 3,000, it was within a factor of two in 10 of 12 readings after the first 200 screens. No long run was measured.

## What stands in the way

- **Risks add up over near twins.** A log of 100,000 has tens of thousands of wirings within two errors of the front. Late rounds of 600 add 0.1% to it. A round that knew how much one score tells of its neighbours could be a third as large.
- **A plan refits every band,** which takes 0.2 s at 3,500 re-checks, since it must be a function of the saved results alone. A fit that moves only when the log has grown by a tenth, or has a surprise, would be one too. The question's rankings are Python over every fine score, for another 0.3 s.
- **The gap rule,** on teams like 06.
- **Luck.** About half of the remaining misses were re-checked. Only less noise, or a second score of the front's members, mends those.

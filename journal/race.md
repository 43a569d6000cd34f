# One race for all further scoring

## The problem

Two planners chose what to score after a search: waves for the front, and challengers and scouts for a question. On ten campaigns they ordered 84,000 re-checks, of which 3 to 5% added anything.

- Challengers were screens that would win by the most extreme gap yet seen, against the best fine score. On team 03 the screen is 4% too fast, and they were 56 to 67% of all re-checks.
- Both took fine scores at their word. The best of many is a lucky one, so it hid better wirings, and got the final scores.
- The waves ended when four in a row added nothing, and a campaign's own question at 10,000 s of work.

## The design

`search/race/` keeps a table of each stage, and one set of estimates serves every goal.

- **A screen's estimate** comes from Gaussian processes on the log of its fine score over its screen, one for each band of 160 re-checked wirings by delay. So all re-checks count, where the waves' regression used 500.
- **A bound's** comes from the same on the bounds that have been screened.
- **A re-checked wiring's** is drawn towards its neighbours' by its luck. Only a part of a saved error is luck, so each band chooses that share from 0.1, 0.35 and 1.
- **A chance** is read from how often re-checked wirings beat their own left-out estimates, with Student's t while they are few.
- **The front's risk** is the sum of the chances of being unmatched, over what four aims allow. A round takes the wirings that remove most risk for their work. It ends under a risk of 1, counting no wiring whose chance is under 0.5% or whose risk is under 0.002.
- **A question's challengers** have a chance of 20% of winning by 0.1%, or of 2% by 0.5%. Further finalists need 25% of winning by 0.25%, or 4% by 0.5%, by how final scores have strayed from estimates. As a check on the regression, so is any wiring that would win by 0.5% at the median ratio of fine score to screen.
- **Probes** are a sample by key, which no estimate steers.

A plan depends on the saved results and the question alone, so that a breeder, a server and a folder agree. Each round goes well past the threshold that started it, or a few later scores would unsettle the question again.

## The fronts

Each log is one whole run, judged by [fresh scores](fresh-scores.md) against what it could match: both policies' re-checks, and up to 3,000 more. The old planners ran live, and the race was replayed on the same screens and bounds, with no wait for a score.
Triples are percentages: matched / matched near the fastest / worst overpay there.

| Log, and its evaluations | Tuned on | Re-checks: old, race | Bounds screened: old, race | Fresh: old | Fresh: race | Confirmed share: old, race |
| --- | --- | --- | --- | --- | --- | --- |
| `512-experts`, 15,000 | Yes | 1,301, 764 | 1,516, 1,694 | 99.8 / 100 / 0.1 | 99.8 / 100 / 0.2 | 100, 100 |
| `768-three-jobs`, 15,000 | Yes | 1,785, 976 | 1,464, 585 | 99.6 / 99.5 / 1.8 | 99.3 / 99.7 / 3.6 | 99.6, 99.6 |
| `4k-experts`, 20,000 | Yes | 4,255, 1,971 | 2,765, 2,181 | 99.3 / 98.8 / 19.7 | 99.3 / 100 / 0.2 | 99.7, 99.7 |
| Team 01, 20,000 | Only its errors were seen | 3,951, 1,488 | 2,979, 993 | 99.5 / 99.5 / any | 98.9 / 100 / 0 | 99.7, 99.5 |
| Team 03, 20,000 | No | 6,193, 4,295 | 3,624, 5,794 | 99.6 / 99.2 / 1.9 | 100 / 100 / 0.2 | Not tried |

On `4k-experts` and team 01, the mean of eight more fresh fine scores confirmed the misses, in place of final ones. Team 03's old waves were stopped after 50 minutes, and its reference has no wider re-check.

Two more campaigns ran live with the race, under the model of 0.8.0, and were never tuned on:

| Campaign | Re-checks | Finalists | Fresh | Confirmed |
| --- | --- | --- | --- | --- |
| `1536-two-cards`, 15,000 | 798 | 30 | 100 / 100 / 0.2 | No miss |
| `320-dual-ports`, 10,000 | 682 | 22 | 98.7 / 100 / 0.1 | **99.1** / 100 / 0.1 |

The second misses the aim of 99.5%, by two of 224 members. All three raw misses are over 1.14 times the fastest step. Two were as their estimates said, and one was 2.7 errors better. Halving the share that the whole front may lose did not find them.
No run of 100,000, and none of teams 09 and 10, was measured.

## The picks

`validation.regret` asked 41 questions of each, from the log as the campaign left it. Its reference re-checked the best 400 to 600 of each band.

| Log | Worst regret | Finalists for a question: median, most | Core-seconds: median, most |
| --- | --- | --- | --- |
| `512-experts`, with earlier thresholds | 0 | | 7, 33 |
| `2048-two-cards` | 0.29% | 15, 49 | 23, 312 |
| `1536-two-cards`, never tuned on | 0.03% | | 8, 59 |

On `2048-two-cards`, final steps stray from estimates by 0.3 to 0.8% near the best, so dozens of wirings have a real chance. With the challengers' own thresholds for finalists, two questions took 49 and 31 final scores, against 39 and 24, for the same regret.

## The estimates

A third of each log's re-checks were held out. Errors are root mean squares in percent, near the fastest / elsewhere, and include the held-out score's own noise.
The last two columns come from scoring a twelfth again under fresh draws. The product of two scores' misses has no noise in it, so it gives the true error.

| Log of 0.7.0 | The screen | The estimate | Luck, over the saved error | True error, over the claimed one |
| --- | --- | --- | --- | --- |
| `4k-experts` | 1.12 / 2.70 | 0.55 / 1.88 | 0.32 | 0.75 / 1.06 |
| `2048-two-cards` | 0.69 / 4.13 | 0.36 / 1.67 | 0.89 | 0.65 / 0.58 |
| `512-experts` | 0.70 / 3.93 | 0.37 / 1.66 | 0.63 | 0.80 / 1.26 |
| `768-three-jobs` | 0.35 / 0.91 | 0.23 / 0.78 | 0.55 | 1.15 / 0.30 |
| Team 01 | 0.82 / 6.45 | 0.46 / 1.97 | 0.66 | 1.21 / 0.62 |

Each change by itself, on a quarter of `4k-experts` held out:

| Regression | Near the fastest | Elsewhere | Median |
| --- | --- | --- | --- |
| The waves' features, and 500 re-checks in all | 0.68 | 2.54 | 0.36 |
| With where the screen loses time: drained, scattered, at a failure | 0.66 | 2.41 | 0.33 |
| With bands | 0.43 | 2.06 | 0.17 |
| Bands of 300, in place of 500 | 0.42 | 2.05 | 0.18 |
| Bands, with the whole saved error as noise (**worse**) | 0.53 | 2.13 | 0.22 |
| Bands, with a linear term (no gain) | 0.42 | 2.06 | 0.17 |
| Bands, with features' weights learnt in eight steps (not kept: eight more inverses a band) | 0.39 | 2.19 | 0.16 |

## What failed, and wrong guesses

- **The saved error is not luck.** Most of it is for short cuts, which move like wirings alike. On `4k-experts` it is 1.0%, and the median miss of an estimate is 0.17%.
- **The first errors were too small behind the front.** Re-checked wirings are those that screened well, often by luck. On a search with every wiring scored, the 98th percentile of the others' gains was 4.8 errors, against 2.4 claimed. Counting how far behind the front a wiring is, as a feature and in its delay, made that 2.8 against 2.3.
- **One threshold on chance does not suit all fronts.** At 2%, `4k-experts` matched 100% of its log with 2,324 re-checks, but that small search matched 99.0%, and 94% near the fastest at a quarter of the tolerances. At 0.5% they took 3,461 re-checks, and matched 99.4 and 98%. A threshold on risk scales with the front. With 0.02 and 0.005, `4k-experts` took 1,406 and 2,119, and matched 99.0 and 99.4%.
- **A larger share of variance for each wiring's own** cut the re-checks of invented worlds by up to 30%, but no real band chose it, and the small search lost 0.3 points.
- **A floor of a normal error's chance** cost up to 40% more re-checks in invented worlds, and gained nothing on real ones.
- **The first doubt fell too slowly,** as 1 / n. Every wiring that tied with the front's best resilience was then a risk: 296 re-checks of 1,000 invented wirings, against 128 with a power of 1.5.
- **A full round on a handful of scores** re-checked whole small campaigns. A round now at most doubles what is known, and a best case is bounded as an amount too.
- **An earlier prototype** with a fixed 1,600 re-checks matched 98.2% of a pool where the waves matched 99.6%. With 934 and 573 its answers were 0.7 and 0.3% slower.

## What it costs

Where the stages differ by pure noise with thin tails, as in the tests' invented worlds, the race makes up to twice the waves' re-checks, for 99.4 to 100% matched. On the small search it makes 566 for 99.4%, against their 556 for 99.5%.

Planning is dearer, and still in the breeder's loop. These are processor seconds on a busy machine, for a log of 100,000 with 3,951 re-checks, made from team 01's:

| | Old | Race, at first | With cached traits, and each round's tables made once |
| --- | --- | --- | --- |
| Hearing every result | 3.3 | 10.3 | 7.8 |
| One round for the front | 0.35 | 3.0 | 2.3 |
| One plan for a question | 0.75 | 1.6 | 1.3 |

After the last screen, the replays took 3 to 10 rounds, and 21 on team 03.

## Left to try

- One table for the front and the question, which would halve the hearing. `Estimates` needs only those tables, so another process can plan from a copy.
- Larger rounds where cores are spare, and bands that are kept between rounds.
- A stopped run as one more table, with a regression like the bounds'.
- A bar of only those wirings that the returned front holds. On team 01 the race matched 100% by saved scores and 99.5% by confirmed ones, probably because lucky wirings push better ones off the front.
- Fewer finalists before the last screen: the two live runs made 30 and 22, and their replays 14 and 16.

## Since then

[The next entry](race-chain.md) has whole logs, the planner, and bounds without a regression of their own. It also restores 0.7.0's rule of the largest gap, and the check that had been weakened to fit the median.

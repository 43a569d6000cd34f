# Missed families at 16,384 GPUs, and what `settled` may mean

On eight unseen campaigns, 0.3.0's worst seed matched 93% of the pooled front and overpaid by up to 31%,
and all 24 runs said `settled`. The aims are 99% of the reference, 99% of its designs near the fastest and
3% of overpay, for the worst of five seeds. No run that misses one should say `settled`, and four in five
of the others should. **The aims are not met.** A first attempt only made the verdict stricter. [The second](#the-second-attempt) replaced
the breeder's draws and its choice of parents, and closed most of the gap. [earlier-searches.md](earlier-searches.md#at-16384-gpus) has the final figures.

## The measurement

There are twelve new campaigns, in `benchmarks/search/campaigns/16k`. Each of 84 runs had eight cores, 410 s and the
evaluator of commit `0acc4df`, and one more ran without that limit. Every run is `outsourced`, with 1,000 in flight. It is weaker than planned:

- Tuning campaigns pool five or six budgets and have two seeds of today's search. Held-out ones pool eleven and have four.
  One budget of each was spent inside single families.
- Time cut short 8 of today's 32 runs, at 62,000 to 98,000 evaluations, and more of the variants'. On `four-ports` and
  `racks-72-experts` the variants got 23,000 to 61,000, so those compare equal time and not equal budgets.
- Screens were dropped after 1 s (`--slow-s 1`), so dear wirings are missing from runs and references alike.
- Held-out campaigns were timed over up to 2,000 evaluations beforehand. `racks-72-experts` then lost its 256 experts
  in groups of 128 with 32 spares, which took over 1 s a screen. `no-single-fault` lost halving-doubling, at 100 ms.

The held-out four turned out easier than the others. Their figures have now been seen, so the next attempt needs new ones.

## What 0.3.0's breeder misses

| Campaign | Missed | Cost of the miss |
| --- | --- | --- |
| `mixed-speeds` | Two crossing tiers of 200G ports, one folded, joined by 800G links | 97% of the designs near the fastest. Nothing found is as good as some of them. |
| `no-single-fault` | The same: groups of 128 on four rails, a folded tier, 32 links of 800G | 14% |
| `four-ports` | One tier of four planes, folded by four, with two dimensions | 23% |
| `two-dual-nics` | Three planes; 200G and 100G networks side by side | 3% |
| `two-nics` | Mostly the slow end, which was still moving | 12% of the front |

The first two are ZCube's relatives. They are not among the regular wirings, which have one speed and no fold. **A budget split among eight
ways of attaching the GPUs found them both**, with about 12,000 evaluations each and the focus described below: it matched 96.6% near the fastest on
`mixed-speeds`, where both ordinary seeds matched 2.7%. So the mutations can reach them, if the family does not have to compete meanwhile.

## The first attempt: no change kept

In this section and the next, "today" is 0.3.0's breeder.

In one run on `two-nics`, 4% of the evaluations were near the fastest. `experiments/family_trials` has three changes.

- **Focus.** 40% of tournaments are among members near the fastest, and slow parents wait longer.
- **Any ports.** A mutation gives one network other ports, rails or fold, and keeps the tiers above it in proportion. It was only run with focus.
- **Trials.** 30% of mothers come from the family that has had the fewest children for its distance from the front. Effort falls with the
  power 1.5 of that distance, so no family gets none. A family is whatever ports, rails, folds and counts of parts turn up: 400 to 850 in 40,000 evaluations.

| Means, and worst overpay | Runs | Matched | Near the fastest | Overpay | ms a screen, with refusals |
| --- | --- | --- | --- | --- | --- |
| Tuning: today | 16 | 96.2% | 83.4% | unbounded | 24.5 |
| With focus and any ports | 8 | 95.1% | 88.5% | unbounded | 26.0 |
| And trials | 9 | 93.8% | 90.8% | unbounded | 34.3 |
| Held out: today | 16 | 99.6% | 99.3% | 3.1% | 20.1 |
| With focus and any ports | 8 | 95.3% | 99.6% | 2.0% | 27.1 |
| And trials | 16 | 90.9% | 99.4% | 2.4% | 32.3 |

Both gain a little near the fastest, and pay for it in the rest of the front and in time. That is not only for want of time: on `quad-tenants`
whole budgets matched 92-98%, against 99.9%. Trials found part of the crossed family on `mixed-speeds` (63%), and none of it on `no-single-fault`.

Wrong guesses: that evaluations taken from the slow end are free, when the wirings that take their place are dearer to screen;
and that a little effort for each of hundreds of families would do what a large one for each of eight did.

## The verdict

Rules were replayed on the logs of the 33 tuning runs, of which 18 missed an aim. The last was chosen before any held-out figure was seen.

| `settled` if | Misses that say it | Others that do |
| --- | --- | --- |
| The front of three quarters matches 98% (0.3.0) | 12 of 18 | 15 of 15 |
| The front of the first half meets all three aims against today's | 1 of 18 | 14 of 15 |
| **It meets both shares, and the first quarter's overpays by at most 3%** | 0 of 18 | 11 of 15 |

The last clause was added for one run, and costs three. A needless extension takes minutes, and a false `settled` may cost millions.

| Held out: misses, and others, that say `settled` | 0.3.0's rule | This one |
| --- | --- | --- |
| Today's breeder | 3 of 3, 13 of 13 | 0 of 3, 8 of 13 |
| The two variants | 14 of 15, 9 of 9 | **8 of 15**, 9 of 9 |

The second row shows the limit. Those eight missed 1-10% of a share, with overpay under 3%, in places where they had stopped looking. The rule
sees a search that is still finding things, and such a search has usually missed something too. **It does not see an untried family.**
It catches the misses on `mixed-speeds` and `no-single-fault` by their other late finds, so the families that it names need not be the missed ones.

Counting families that are close to the front but little tried was meant to see further. It failed at every setting (within 1% or 5% of cost, under 30 to 1,000
tries, coarse or fine families). Good runs had as many as bad ones, or more: where many families tie, the front is easy.

The tracker now keeps three numbers for each result instead of the last quarter's results. With a status every 4,000 results, it takes
8.7 and 12.5 µs a result on two logs, where it took 7.4 and 10.1. The screens and re-checks are the same as before.

## The second attempt

### Two causes

**The missed families were regular.** The crossed tiers had half their ports for GPUs and the rest full of the fastest links. The folded tier had a mesh over each plane. They were missing
from the list only because it had one speed and no fold. Random draws from the wider list came level with the reference on `mixed-speeds` within the first 38 crossed
wirings that were saved, of 3,000 draws in all.

**Children went to the wrong mothers.** In a traced run on `two-nics`, call a result a find if the front did not match it within 0.7 of the tolerances.

| Mother | Share of children | Finds in 1,000 children |
| --- | --- | --- |
| A find | 10% | 23 |
| On the front, but a near twin of a member | 71% | 3.5 |
| Behind the front | 18% | 0.3 |

The front has thousands of near twins, so they took the niches' share of children too. In six later runs, new lines of finds came from mothers that had advanced the front
by at least 0.1 of a tolerance, four to seven times as often as from its other members. Such a line often climbs by steps of 0.2 to 0.4.

### What each step gained

These are single runs, each against the pool of its day, so small differences mean nothing. Each cell is the share matched, and the share near the fastest.

| After 30,000 evaluations | `four-ports` | `two-nics` |
| --- | --- | --- |
| 0.3.0's breeder, two seeds | 69-74%, 41-42% | 72-74%, 54-56% |
| The survey, thinned niches, a bonus for finds, planes that follow the ports | 86%, 69% | 73%, 85% |
| Twice the bonus, and the survey first | 96%, 82% | 88%, 77% |
| Side links over any distance, a focus on the fast end, less for niches that are behind | 98%, 93% | |

Two factorial experiments then varied 12 and 14 settings at once. The first had 71 runs that reached 30,000 evaluations, and the second 64. The figures are the factor on what is left unmatched there, with standard errors of 10% to 18%.

| Setting | Whole front | Near the fastest |
| --- | --- | --- |
| Wear 0.15, not 0.4: more children for a good parent | 0.70 | 0.57 |
| Focus 0.6, not 0.1 | 0.79 | 0.44 |
| Bonus for a find 1.8, not 0.7 | 0.73 | 0.93 |
| A near twin keeps half of the wear, not none | 0.89 | 0.71 |
| The population's share, a father among recent finds, the survey's length, the grain, parsimony | Within the noise | Within the noise |

The first attempt's focus lost the slow end. This one does not, probably because the slow end no longer wastes its children on twins.

### What it costs

With workers breeding, the breeder's own time on `two-dual-nics` rose from 153 to 165 µs a result. That is one pair of runs of 41,000 evaluations, side by side on a busy machine.
The rise is in the first 10,000, since draws are not bred on the workers. Later it hands out 1.17 tasks for each saved result, where it handed out 1.10.

**Screens got dearer.** The finds are uneven wirings, which have fewer like parts to share work, and more draws are given up as beaten. These are processor seconds on one machine for each pair, with refusals:

| Team | Evaluations | 0.3.0's breeder | This one | With a charge for bulk |
| --- | --- | --- | --- | --- |
| 01 | 50,000 | 1,001 | 851 | |
| 07 | 70,000 | 790 | 1,131 | |
| 04, first machine | 20,000 | 1,150 | 2,018 | |
| 04, second | 30,000 | | 2,147 | 1,722 |
| 09, first | 30,000 | 1,496 | 1,681 | |
| 09, second | 30,000 | | 1,955 | 1,918 |
| 10, first | About 10,000 | 2,029 | 2,140 for 9,500 | |
| 10, second | About 10,000 | | 2,157 for 7,600 | 1,589 |

On the held-out campaigns, a screen took 5%, 21%, 27% and 106% longer. The last is `racks-72-quad`, whose new runs were also shorter. The fronts are what this buys: on team 01,
the old breeder matched 13% of the new one's designs near the fastest.

`experiments/bulky_parents` makes parents with many switches wait. It saved a fifth on team 04 and more on team 10, but there it matched 84% near the fastest after 13,000 evaluations,
against 90% and 96% after fewer without it. At half that strength it saved nothing in the first factorial experiment. It is not kept, as no whole budget has shown that it loses nothing.

### The verdict

A search cannot settle while the survey owes a family a turn, and it names those families. That only matters for short budgets and large catalogues: at 100,000 evaluations
every family has had its turns. The first quarter must now also match 98% of both shares. That was chosen on the tuning runs, after the held-out misses had been seen, and was replayed on the runs' logs.

| `settled` is said by | Tuning: misses | Others | Held out: misses | Others |
| --- | --- | --- | --- | --- |
| The first attempt's rule | 6 of 24 | 11 of 12 | 6 of 15 | 0 of 5 |
| This one | 3 of 24 | 9 of 12 | 5 of 15 | 0 of 5 |

Four of those five are on `racks-72-quad`, where every seed stopped at the same front. No rule that reads one search's history can see that.

Two ideas were not built. A bound from ports and NICs alone pairs the cost of no uplinks with the step of a perfect network, so it seemed too loose to close any family.
Independent islands would need each result's island in the log, and two islands would agree on what five seeds all miss.

### Wrong guesses

- That the old references were nearly complete. On `mixed-speeds` the pool grew from 3,654 points to 8,768, and on `two-nics` the old breeder's 88% became 78%.
- That untuned families need many children. Mothers behind the front had 38% of the children in one variant, and 1% of the finds. A regular draw lands near enough to need few.
- That the misses would end with the families. What is left is a long tail of odd sizes, such as three uneven groups of side links, or more planes of spines than of leaves. Each seed finds other ones.

## What to try next

1. Folds and strides from all divisors of the cluster. The survey's folds are powers of two, and `racks-72-experts` wants six.
2. Some of the budget inside each set of ports. Runs inside single families found the plain fabric that all seeds missed on `racks-72-quad`, within 8,000 evaluations.
3. Weigh mutations by what they have found in this campaign.
4. Whole budgets with the charge for bulk, or with a charge for counted work, which results do not carry yet.

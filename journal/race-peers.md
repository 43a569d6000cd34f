# Holding each wiring to the gains of its peers

## The problem

The job of `bfa0a82b` made 60,000 fine scores, where 0.8.0 made 33,000. Teams 02, 04 and 06 made 37,000 of them, nearly all for one promise:
a wiring is a challenger if it would win by gaining as much as any re-checked wiring has. One outlier so set the gap for all, and each further re-check could bring a larger one.

| Team | The largest gap, % | That wiring's delay, % | The best wiring's delay, % | Wirings named by the gap | By the largest share of a delay shed |
| --- | --- | --- | --- | --- | --- |
| 02 | 3.3 | 12.5 | 2.2 | 14,728 | 10,562 |
| 04 | 3.2 | 11.5 | 2.8 | 10,497 | 4,765 |
| 05 | 1.9 | 16.0 | 3.3 | 1,681 | 34 |
| 06 | 1.6 | 10.0 | 4.4 | 2,089 | 5,797 |

A delay is how much slower than the fastest a screen is. **Gains grow with it,** since the screen errs in the time that a fabric loses. On team 02 the largest of 9,560 gains below a delay of 3% was 0.9%.
Most outliers were of a scattered or drained step that the screen made 5 to 37% too long.

**Wrong guess:** that a gap for each family would do. The outliers are in the very family that leads, with rails, two tiers and side links.

## Options

Each rule was held against the run's own fine scores. A cell has the wirings that it names at the end. After the slash is a test of its strength: with 1,500 re-checks known, how many in 10,000 of the other wirings near the best gained 0.5% more than the rule allows.

| A wiring may gain as much as | 02 | 04 | 05 | 06 |
| --- | --- | --- | --- | --- |
| Any re-checked one, as before | 14,728 / 0 | 10,497 / 0 | 1,681 / 0 | 5,808 / 0 |
| Any of its family | 11,800 / 0.7 | 4,593 / 1.6 | 27 / 0 | 236 / 0.6 |
| Any with at most twice its delay | 9,434 / 1.2 | 4,765 / 0 | 11 / 0 | 1,112 / 0 |
| Any whose packed, drained and scattered losses are each at most 1.5 times its own | 6,976 / 2.6 | 35 / 2.2 | 2 / 0 | 1,112 / 1.8 |
| **Any that screens no slower, and the fastest 200 (chosen)** | 2,485 / 1.2 | 897 / 0.3 | 0 / 0 | 1,112 / 0 |
| The same within its family, once that has 200 | 1,321 / 1.4 | 2 / 2.2 | 0 / 0 | 373 / 0 |

The last row saves a little more, but anyone can check the chosen rule with a sort. A campaign with at most 200 re-checks has the rule of 0.7.0 unchanged.

**The promise is narrower than it was,** so we judged it by regret. Each log was cut to the wirings with real fine scores, of which the first 1,500 were known. Then 24 questions were settled, with prices from $3,000 to $70,000 and limits on power, cost or resilience.
A cell has the worst regret in percent, and the mean of the fine scores that a question took. The judge is the saved fine scores, and not fresh final ones. Team 02's did not finish in its seven minutes.

| Rule | 03 | 04 | 05 | 06 | 09 |
| --- | --- | --- | --- | --- | --- |
| As before | 0, 137 | **1.46,** 2,048 | 0, 517 | 0, 1,719 | 0.13, 198 |
| **Peers** | 0, 136 | **1.46,** 502 | 0.05, 35 | 0, 608 | 0.13, 88 |
| The estimates alone | 0, 94 | **1.46,** 73 | 0.05, 31 | 0, 115 | 0.13, 85 |

The one miss is the same under all three, and [comes from the screen's resilience](bugs/underrated-resilience-hides-a-pick.md).

## Replays

The real planner ran over the logs by `validation.replay`'s clock. A score that a log lacked was drawn from its estimate and error, which was 15 to 40% of them. Equal replays differ by about 10%.

| Team | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fine scores of the run | 1,782 | 16,881 | 3,771 | 12,526 | 4,023 | 7,932 | 3,173 | 1,510 | 4,831 | 3,644 | 60,073 |
| Replayed, with all of this page | 1,880 | 3,081 | 3,689 | 3,011 | 1,298 | 3,229 | 2,596 | 1,553 | 3,376 | 2,485 | 26,198 |

Those of 03, 04 and 05 had no orders, and 150 or 500 peers in place of 200. Each front matched 99.7% or more of the best of its log's real fine scores. Part of the fall on teams 07, 09 and 10 is [from the orders](race-orders.md), or from a replay's quicker scores.
On 1,000 cores, with another seed and a changed search, the ten then made 30,300. Team 02 made 5,700 of them, and we have no log that says why.
Without the rule at all, teams 04 and 06 would make 900 fewer each, and teams 05, 09 and 10 under 300.

Two more faults showed once the gap no longer hid them: [twins that vouch for unlike wirings](bugs/twins-blind-the-race.md), and [a poor finalist that is scored first](bugs/early-finalist-orders-re-checks.md).

## What failed

- **Rounds that take away only half of the risk,** until 97% of the search. Teams 03, 04 and 10 made 12 to 21% fewer fine scores, and team 01 11% more. Fronts were 0.1 to 0.2 points worse, and endings 1.5 to 5 s longer.
- **Sparing ties.** A fifth to three fifths of the re-checks tie with another's screen. But 18 to 25% of those that the race chose joined the front, against 27 to 35% of the others, so they are not waste.
- **Measuring luck by ties.** Wirings whose screens tie differ by 0.40, 0.40 and 0.25 of their saved errors on teams 01, 03 and 08, and fresh draws gave 0.57, 0.32 and 0.25. A fifth of those teams' bands take the whole error for luck.
  A cap at 1.5 times the ties' share (`experiments/luck_by_twins`) made the chances' tails 8% better on held-out scores. It cost 4 to 43% more re-checks, for no better front.
- **Tuning the regression.** Its reach, a feature for ties and learnt weights each cut held-out errors by at most 3% for steps, and 9% for resilience.
- **Keeping a ranking's counts between plans** saved nothing that we could measure. A plan takes 0.35 s at 4,000 re-checks, 1.1 s at 12,500, and 3.2 s for a million wirings with 20,000. No part is over a third of it.

## What stands in the way

The ten fronts have about 9,500 members, and each needs its fine score. A third of all re-checks become members, and every way that we found to make fewer cost matches.
Teams 09 and 10 are over half of the fine work, with no outlier behind it. The rest must come from cheaper scores.

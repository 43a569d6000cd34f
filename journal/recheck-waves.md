# Re-checks in waves

## The problem

0.3.0 re-checked the screen's whole front and a band behind it ([recheck-policy.md](recheck-policy.md)). On unseen campaigns that was
1,400 to 28,000 wirings, and one campaign made 3,248 with one seed and 10,560 with the next. Yet about 100 members match a fine front of
1,500. The aim was 1,000 re-checks at most, under a guard that wins if both cannot be had: against re-checking the whole screen front and a
wide band, the fine front matches 99.5%, and 95% of the designs near the fastest at a quarter of the tolerances.

This is **fewer re-checks**, and no gain in the evaluator's speed.

## The first rule

A greedy cover of the screen's front, then waves that cover the *hopes* that the fine front does not match. A hope is a wiring's screen
scores moved by a low quantile of its 32 nearest re-checked neighbours' residuals. The cover of the front is by screen scores alone, so that
an outsider can check it from the log: that is the new `complete`.

| Choice | Figures | Kept |
| --- | --- | --- |
| 8 neighbours at the 15th percentile, as first planned | 274 re-checks and every design on team 02, but only 96.2% on the tests' cloud with 5% of noise | No |
| The luckiest of 24 or of 32, for the first 500 | 99.35% and 99.64% over eight such clouds | 32 |
| Resilience moved by a ratio, and not by a difference | The same counts. It is the ideal time over the time at a failure, so a ratio is what the stages disagree by. | Yes |
| At most 200 of the band in a wave | Team 03 with 25,000 screens: 1,599 to 1,202, since early scores correct the guesses | Yes |
| Waves that grow by half of all before them | 12 waves, but 2,894 re-checks on team 01 in the replay, against 2,229 in the real run | No |
| Each textbook family's own front, as builds arrive | 27 to 66 re-checks on the ordinary teams | Yes |

## On real campaigns, 1,000 is not enough

Ten campaigns of 100,000 on 1,000 cores made 583, 907, 1,505, 1,558, 1,999 and 2,229 re-checks. Team 06 had made 4,105 and team 09 2,098
when the run was stopped, and two had not reached their waves. [earlier-searches.md](earlier-searches.md#the-re-check) has what they matched.

The wrong guess came from tuning on searches of 25,000 with sprayed fabrics. Under ECMP, the stages differ near the fastest by about a
percent from one wiring to its neighbour, where a quarter of the tolerance is 0.125%. So a third to nine tenths of all re-checks go to the fast
end: 3,609 of team 06's 4,105.

We replayed other rules on those runs' scores. A wiring that had no fine score took a random neighbour's residuals, and counted for nothing in
the matches. The reference holds the luckiest draws of the real run, so it is hard on any other rule.

| The hope falls from the luckiest, between 500 and 1,000 re-checks, to | Re-checks of teams 01, 03, 06 | Matched | Near the fastest |
| --- | --- | --- | --- |
| The median | 1,096, 973, 1,192 | 98.3, 99.5, 99.5% | 96, 88, 86% |
| The 25th percentile | 1,558, 1,207, 2,113 | 98.7, 99.5, 99.4% | 98, 88, 93% |
| The 25th, of 8 neighbours | 1,172, 1,065, 1,565 | 99.0, 99.7, 99.4% | 96, 86, 92% |
| The 25th, of 8 neighbours by ten times finer step times | 1,157, 1,126, 1,480 | 98.2, 99.5, 99.1% | 96, 83, 92% |
| The 15th | 1,967, 1,478, 2,711 | 99.0, 99.5, 99.7% | 98, 96, 96% |
| Kept: the 8th from 500 on (the real run) | 2,229, 1,999, over 4,105 | 99.8, 100%, unchecked | 100, 100%, unchecked |

No such rule that stays near 1,000 keeps the guard.

## The second rule: guess from the genes, and count the gain

### Why so many were needed

We recorded a search of each team, with real fine scores for its whole screen front and a band, and replayed rules on those.

| Suspect | What the records showed |
| --- | --- |
| Poor guesses | **The main cause.** Plotted, residuals fall in tight strands. Near team 01's fast end two lie 1.3% apart at the same scores. Neighbours by score mixed them, so every wiring hoped for the luckier strand. |
| Too wide a band | **The second.** Each wiring with an 8% chance was re-checked, however many near twins had the same chance and whatever one of them would have matched. |
| Early waves wasted | Little. With the first wave at 85% there were 3% fewer, and the tail was 1.6 s longer. With it at 50% there were 9% more. |
| A gap that could be closed | Part of it is no gap. Seeds move an ECMP score by 0.1 to 0.15%, and a quarter of the tolerance is 0.125%. Of thousands of near ties the luckiest make the front, and only other luck matches them. That is what keeps teams 01 and 06 over 1,000. |

### Guesses

The error in step time near the fastest, in %, as the median and the 90th percentile, after learning from 500 re-checks:

| | Team 01 | 03 | 05 |
| --- | --- | --- | --- |
| The median of 32 neighbours by score and family (`experiments/nearest_residuals`) | 0.27, 1.29 | 0.21, 1.18 | 0.11, 0.33 |
| Forty extra trees on scores and genes | 0.12, 0.43 | 0.11, 0.53 | 0.07, 0.25 |
| **Kernel regression on the same** | 0.13, 0.51 | 0.12, 0.50 | 0.07, 0.28 |

The trees are a little better, but need scikit-learn in every breeder. The kernel is a few lines of numpy, and gives each re-check's error when it is left out at no cost.
Genes [did not help](recheck-policy.md) at 256 GPUs with an early screen, where they only chose the neighbours. Counts of links and each workload's times added nothing here.

### The wave

Everyone's fine scores are drawn 32 times, and a greedy cover takes the wirings that match most of the draws' fronts. So near twins share their
chance, and the rule stops at a price, in the guard's own units. The cover of the screen's front now uses all of the promised tolerances.

| Choice | Figures | Kept |
| --- | --- | --- |
| The price near the fastest: 0.4, 0.25 or 0.15% | Team 01: 831, 983 or 1,039 re-checks, and 94, 97 or 99% | 0.15% |
| Errors drawn from those seen, or from a fixed curve | 952 or 992 re-checks, and 99.6 or 99.8% of the front | A curve |
| A logistic curve, or longer tails | Team 01's front: 99.5 to 99.6%, or 99.6 to 99.8%. The misses were 3 to 9 errors off. | Longer tails |
| Only wirings missed in two draws or more | 98.2% on the tests' noisy cloud, against 99.6% | No |
| A trait for leaves of a power of two | The designs that team 03 missed were mostly such, and 0.2 to 0.9% faster than guessed. It finds some more of them. | Yes |
| Waves until nothing is worth making | 10 to 21 after the last screen, most of under ten | No: a wave must be worth 20 |
| Waves of 100 | 9% fewer re-checks, and a tail of 11 s for 7 | No |

A replay is chaotic: another clock moves the count by up to 7%, and the share near the fastest by 2 points. Smaller differences above mean nothing.
While tuning, a pick with no recorded score took one from trees that were fitted to the rest. At first we gave those errors random signs, which made luck far too
common and every rule look bad, since real outliers are mostly slow.

### The result

[earlier-searches.md](earlier-searches.md#the-re-check) has the table. This too is **fewer re-checks**, and no gain in speed.

| On the same records | 01 | 02 | 03 | 05 | 06 | 07 |
| --- | --- | --- | --- | --- | --- | --- |
| The first rule | 2,297 | 830 | 2,634 | 1,283 | Over 4,105 in another run | 576 |
| The second | 1,131 | 513 | 973 | 697 | 1,143 | 492 |
| Of those, after the last screen | 75 | 0 | 34 | 1 | 19 | 0 |
| In so many waves | 3 | 0 | 2 | 1 | 1 | 0 |

The replays spread the screens over 40 s, with cores to spare. There the last re-check ended 0 to 7 s after the last screen.
`run` of `examples/16k.yaml` with 5,000 evaluations made 800 re-checks in 683 core-seconds, where it made 1,150 in 1,585. That was before the longer tails.

Teams 04, 08, 09 and 10 were kept unseen until the rule was fixed, and all four kept the guard. In all, the ten make 7,574 re-checks in about 9,300 core-seconds.
Team 05 is in the docs as it was replayed again, with its whole reference.

## What is left

- **The guard's band is not the whole truth.** On team 03 the first rule's 2,634 re-checks found designs beyond the band. With those in the reference, 91% near the
  fastest are matched at a quarter of the tolerances, and 99.9% of the front at the whole. On teams 01, 02, 05 and 07 it makes under a point of difference.
- Teams 01 and 06 stay a little over 1,000. More seeds near the fastest would make fewer lucky, at a higher price for each.
- A review takes 0.3 s of the breeder on average and up to 1 s, about ten times a campaign.
- No rule was replayed on more than one seed of a team.

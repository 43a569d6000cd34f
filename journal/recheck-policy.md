# What to re-check, and when

## The band

The fine front must match the front that re-checking everything would give. Re-checking only the
screen's front does not: on a synthetic cloud with 5% disagreement it matches under 90%.

A fixed band would be too wide for one campaign and too narrow for the next, and too wide at the fast
end of a front while too narrow at the slow end. So each wiring is given the kindest residual among the
32 re-checked wirings nearest in step time, and likewise in resilience. It is re-checked if the fine
front would not match that hope. Testing for a match rather than for dominance is what keeps the band
small: where the stages agree within the tolerance it is empty, however many near ties there are.

## Better predictors did not narrow it

With an early screen the band was 1,043 and 1,267 of 5,000 wirings (256 GPUs, ECMP and spraying), as
fine step times were 0 to 18% under the screen's. Every wiring was re-checked, and other rules were
replayed on those scores:

| Neighbours chosen by | Mean excess of the hope, % of step time | Hopes exceeded, % |
| --- | --- | --- |
| Step time alone | 6.9 | 1.7 |
| All three objectives | 5.7 | 1.3 |
| Fourteen features of the genome | 8.3 | 2.0 |
| Both | 5.6 | 1.0 |

| Rule | Re-checks, ECMP and spraying | Waves | Missed of 144 each |
| --- | --- | --- | --- |
| Windows on each objective (kept) | 1,043 and 1,267 | during the search | 1 and 0 |
| Paired residuals in cells of all three objectives | 1,073 and 1,194 | 3 | 0 and 0 |
| The same, likeliest first | 939 and 1,093 | 5 and 3 | 1 and 0 |
| The same, in finer waves | 917 and 1,034 | 8 and 10 | 1 and 0 |

At best a sixth fewer re-checks, for several more waves at the end of a campaign, each as long as its
slowest task. The loser is `experiments/recheck_cells`.

The real cause was in the screen. The first guess was ECMP's expected collisions, but spraying showed
the same gap: the screen charged every pipeline stage the pace of the slowest. Mending that cut the
disagreement near the front to about ±1.5%, which did more than any predictor could.

## When

Re-checking early costs little time, since workers are busy either way, but an early front is soon
overtaken. Re-checking only at the end leaves a tail of several waves. The rule is that a wiring is
re-checked once it has stood for twice the evaluations that remain. Nothing but the textbook is
re-checked in the first two thirds, old members go first, and at the end only the last arrivals are
left. The rule uses only the order of the log, so a breeder that takes over needs no other state.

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

## At full size the band was mostly waste

Two campaigns of 100,000 at 16,384 GPUs re-checked 4,615 and 8,313 wirings, of which 2,994 and 2,333
were on the screen's final front. Those alone matched 99.85% and 100% of the fine front. A dense front
needs little help, as a lucky wiring behind it is matched by a lucky one on it; a sparse one needs a
lot (13 of 144 missed in the early 256-GPU data). There were two causes:

- The band was judged while young members of the front were still waiting, so it filled gaps that were
  about to close. They now count at their median guess.
- The luckiest of 32 in both objectives at once is too kind. The band now starts at the 15th
  percentile, and widens to the luckiest only if it finds that the front alone is not enough.

Replayed on the saved scores, that takes 3,435 and 3,364 re-checks and misses 1 of 1,946 and 0 of 1,506.
(The replay had to guess the fine scores of 34 and 58 wirings.) A fixed 12th percentile was not safe for
small fronts: it missed one in 144 where the wide band missed none.

## Ties with a cheaper wiring

Reading fronts turned up members with idle links, such as a mesh among spines that every leaf already
reaches. On the screen each ties exactly with a cheaper twin, so it entered the band with that twin, and
then won on its hash seeds. In two campaigns of 100,000, such ties were 539 of 4,615 and 1,962 of 8,313
re-checks, and 85 of 1,946 and 258 of 1,506 members. Their fine step times were as often above the twin's
as below, and four in five were within 0.2%. The band now leaves them out, and both fronts would still match
every member. The risk is a tie between unlike wirings that only the fine stage tells apart: in the second
campaign, one tie in a hundred was 1.2 to 1.9% faster than its twin. The rule [hid a best buy](bugs/screen-tie-hides-the-best.md), and 0.9.0 dropped it.

## When

Re-checking early costs little time, since workers are busy either way, but an early front is soon
overtaken. Re-checking only at the end leaves a tail of several waves. The rule is that a wiring is
re-checked once it has stood for four times the evaluations that remain, or sixteen times for the
band. Nothing but the textbook is re-checked in the first four fifths, old members go first, and at the end only the last arrivals are
left. The rule uses only the order of the log, so a breeder that takes over needs no other state.

# Re-checking until the fine front stops gaining

Triples are percentages: the reference front matched, its part near the fastest matched, and the worst overpay there.
All figures are replays of logs of 0.6.0 with its own simulators, on a shared machine, with one seed each.

## The problem

0.6.0 had three rules that saved time at the front's expense. The band stopped at 600 s of counted work, which builds and covers alone could use up.
A dear re-check had to be worth more in proportion. And bounds were weighed only in early waves.
On a held-back campaign with experts, three seeds' screen fronts matched 95 to 100% of their pool, and their fine fronts 80 to 90%.

## What each change gains

Team 03 at 50,000 evaluations, continued from its log. The reference is the front of these 4,410 fine scores, so it favours the later rows.

| Rule | Re-checks | Counted work, s | Result |
| --- | --- | --- | --- |
| 0.6.0 | 1,005 | 571 | 82.5 / 78.7 / 49 |
| One more wave | 1,205 | 688 | 89.1 / 86.7 / 7.0 |
| Five | 2,005 | 1,188 | 95.3 / 93.7 / 6.4 |
| Until the screens no longer fill a wave | 2,772 | 1,634 | 97.1 / 95.7 / 6.0 |
| One more, after screening 200 bounds | 2,972 | 1,747 | 99.4 / 100 / 0.9 |
| **Chosen:** until four waves add nothing | 4,410 | 2,584 | 100 / 100 / 0.4 |

Ten questions then re-checked thousands more, chosen by other rules. Against all of those, 0.6.0 has 82.7 / 79.8 / 49 and the chosen rule 99.6 / 100 / 0.9.
The last 1,400 re-checks gained about half a point. Fine scores are noisy there, and these gains were not confirmed at `final`. In an earlier trial on another campaign, 14 of 18 were.

Team 02 at 100,000, whose stages agree, went from 546 re-checks and 99.2 / 100 / 0.2 to 595 and 100 / 100 / 0.2.

For three smaller searches every wiring has a fine score, so the reference is the true front. Cells give re-checks and the share matched. Near the fastest, all match 100%.

| Rule | A pipeline on 192 GPUs, 500 | The same, 5,000 | `384-pipelines`, 10,000 |
| --- | --- | --- | --- |
| 0.6.0's run | 134, 97.1 | 322, 97.2 | 897, 94.8 |
| Its rules, replayed | 208, 97.1 | Not run | 1,228, 96.0 |
| With bounds in the last waves too, until the band is empty | 261, 100 | 991, 97.2 | 1,373, 97.7 |
| **Chosen:** or until four waves add nothing | Not run | 796, 97.2 | 1,313, 97.7 |
| **Failed:** a re-check must be worth 2, 4, 8 or 30 times more | Not run | 97.2 each | 96.5, 94.2, 91.1, 83.1 |

So the price of a dear re-check is gone, apart from a looser match near the fastest.

## What failed

- **Going on until the band is empty.** A bound is optimistic, so a wave screens one of each cluster, is disappointed, and takes the next. Team 02 took over 30 rounds, and gained nothing after the ninth.
- **A lower price for a wave or a re-check.** `384-pipelines` reached 98.4 to 98.5%, for up to 59 rounds or 2,072 re-checks.

**Still short of the aim:** two of the three true fronts are matched by under 99%. What they lack is over 10% slower than the fastest.

## What it costs

| Core-seconds | The run | More for the front | More for [its own question](scouts.md) |
| --- | --- | --- | --- |
| Team 02, 100,000 | 1,013 | 15 | 37 |
| Team 03, 50,000 | 1,493 | 1,776 | 895 |

Team 02 has 6 and 2 more rounds after its last screen, and team 03 has 19 and 10. Choosing team 03's waves takes the breeder 7 s.

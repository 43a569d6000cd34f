# The weights of `spray` ignore the traffic

Kind: wrong answer. Status: fixed in fine and final scores, and open in the screen.

[Spraying by the capacity ahead](../spraying-by-the-capacity-ahead.md) weighs each path as if one pair of leaves had the fabric to itself. That leaves two faults, both only on uneven wirings. They were in all three stages.

- **A further lost cable can be a gain,** in three tiers that already lack several. That was so in 40 of 1,126 random cases, by up to 17%. The loss happens to steer other leaves' traffic off a full link.
- **Weights can be worse than none.** A leaf with four cables to each of two spines sends to four leaves, which have four cables to the first spine and one to the second. It splits 4:1 and takes 0.16 s, where an even split takes 0.1 s and overloads no link. Of 568 searched wirings of team 04, 7 became slower, by up to 62%, and none of those was near the fastest.

Switches that weigh their paths by the links' state alone would do about the same, so for them these times may be right. Adaptive routing follows the queues, and would find the even split in the second case.
`spray` stands for both, and is InfiniBand's default, so we count these as wrong answers. They make an uneven wiring look too slow.

Fix: fine and final scores, by which wirings are picked, now [spray by the loads](../spraying-by-the-loads.md). Both cases above are mended there.

Open: the screen keeps the first weights, so it can keep a good uneven wiring from being re-checked. That page has why, and how often we saw it.
A full run of teams 02 and 04 gave 29,407 pairs of a screen and a fine score. The screen's step was over 2% too slow in 184, of which 20 were within 10% of the fastest, and at most 37%. Near the fastest, four in five were within 0.3%.

We then tried the one cure that keeps the screen's loads linear: to screen an uneven wiring under both the weights and a blind, even split, and take the quicker. It would mend the second case above, and double those wirings' screens and bounds.
These are the mean errors on 40 of each team's wirings that were over 2% too slow:

| Team | The weights | A blind split | The quicker | Still over 2% |
| --- | --- | --- | --- | --- |
| 02 | 7.6% | 7.8% | 7.4% | 37 |
| 04 | 3.5% | 5.9% | 3.5% | 39 |

So on searched wirings the gain comes from following the loads, and no fixed split has it. That would have mended only a test, and was not built.
Those runs' resilience was further off than their steps, and [mostly for another reason](the-failure-table-is-harsher-than-the-outage.md).

Tests: the last two in `tests/simulate/routing/test_spraying.py`, which are expected to fail for the screen, and `tests/simulate/fine/test_balancing.py`.

Cost: none for a screen. A fine score of an uneven wiring first took three to six times as long, and a final one 2.5 times. [Most of that was won back](../cheaper-fine-scores.md). An even wiring pays 3 to 7 ms in a fine score, and 0.08 s in a final one.

# The screen is too fast for wide all-to-alls with hosts out of use

Kind: a wrong answer. Status: open.

It first showed among [what searches exploit](../what-searches-exploit.md). A full run's 8,475 pairs of a screen and a fine score give its size. These are the screen's errors in the drained step, at the 1st percentile and the median:

| Job | Within 10% of the fastest | Slower wirings |
| --- | --- | --- |
| Team 09, groups of 256 | -1.1, -0.3% | -23, -1.1% |
| Team 10, `sparse-512` | -3.5, -1.1% | -12, -2.7% |

The screen is too fast, and on slow wirings, so this wastes re-checks and changes no pick.

We traced six of team 09's worst, with three draws each in both stages. Two guesses were wrong:

- It is not the luck of the screen's one draw. Under the same draws, a full replay is 9 to 31% slower than the screen, and pacing 32 to 82%.
- It is not that a drained job routes only its first stage alone. In the two wirings whose paces we listed, every stage's all-to-all runs at its NICs' pace, packed or drained, and even with all stages sending.

So the difference lies in how the all-to-alls meet the pipeline's sends, which are about as long. The screen's meetings of the two grow by under 10% once hosts are out, and its step by under 1%. We found no load that shows the rest, and so had no rule to try.

Test: `tests/simulate/screen/test_drained_experts.py`, which is expected to fail.

# Fine resilience is too high where the screen ranks the worst failure too low

Kind: wrong answer. Status: open.

Found by the project's own journal. On rings of leaves, resilience was 0.036 too high at 1,152 GPUs, and 0.074 at 4,608.

Cause: the fine stage failed only the switches that the screen thought worst.

Fix, up to 512 switches: it fails one of each set of switches that give the screen the same paces, up to 64. Beyond 4,096 GPUs it does so in a
second look, if the screen proves over 3% off. A first try stopped at 4,096 GPUs, and the larger case showed that size was not the cause.

Open: with more switches it fails the screen's five worst and a few leaves. Telling thousands of switches apart, and pacing each, would take minutes a re-check.

Test: `tests/attack/test_worst_failure.py`, with an expected failure for the rest.

Cost: with the other mends, a re-check at 16,384 GPUs takes about 1.7 times as long, and several times as long with a second look.

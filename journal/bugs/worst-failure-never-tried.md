# Fine resilience is too high where the screen ranks the worst failure too low

Kind: wrong answer. Status: fixed.

Found by the project's own journal. On rings of leaves, resilience was 0.036 too high at 1,152 GPUs, and 0.074 at 4,608.

Cause: the fine stage failed only the switches that the screen thought worst.

Fix: it fails one of each set of switches that give the screen the same paces, up to 64. On a large fabric they must cause half of the screen's worst delay,
so that the screen's symmetries and bounds still spare most of the work. Of over 32, it fails the worst of those that slow the same stages in the same loads.

We failed every unlike switch under 377 random jobs and wirings. The screen ranked the fine stage's worst as low as thirteenth, but always gave it at least 0.56
of its worst delay. So the half is measured, and not proved. Taking one for the same stages and loads lost at most 0.9% of a step there, in two cases.

Wrong guesses:

- That size is the cause. A first try stopped at 4,096 GPUs.
- That a misjudged wiring shows itself, by a healthy or worst step that is 3% off in the screen. A second look rested on that, up to 512 switches. Several rings
  had both within 1%, and a failure that was 4% worse.
- That a switch can be skipped if twice its screened delay is less than the one already found. That missed ten of the 377, by up to 6.5%.

Test: `tests/attack/test_worst_failure.py`.

Cost: on textbook builds of 16,384 GPUs a re-check takes 1.1 to 1.3 times as long on average, and at the most 3.3 times.

# Luck in fine scores pushes good wirings off the front

Kind: a wrong answer. Status: open, with one cause fixed.

Found by [the project's own replays](../race-ending.md): `256-hashed` lacked 1.9% of its front, and up to 5%, because a lucky wiring dominated a better one.

Cause: The fine stage adds draws of a placement while their spread makes them worth their work. But it did so only for jobs that have a [prior](../priors.md), and a job on few servers has none. It got a fixed count, four on 64 servers, and one replay, however far apart they were.
There a scattered step had 1.9% of luck, a drained one 1.0%, and a packed one 0.3%.

We found that by a failed try. Four times the price of an error changed no score at all on that campaign, and four times the seeds took 38% more time for the same luck.

Fix: Such a job now gets further draws and replays by its spread too, twice as many as the usual price gives, and at most 16.

| On 514 re-checks of `256-hashed` | A step is off by | Front matched | Processor seconds |
| --- | --- | --- | --- |
| Fixed draws | 0.80, 0.64% | 95.4, 97.1% | 73, 63 |
| By the spread, at the usual price | 0.54, 0.43% | 96.5, 97.1% | 118, 92 |
| **Twice as many** | 0.47, 0.39% | 99.4, 97.7% | 141, 131 |

Each row has two sets of draws. The judge was a third fine score with four times the draws, whose own luck is in these figures. The factor of two was chosen on this campaign. On the textbook builds of three others, five sets of draws each gave:

| Campaign | Luck before | After | Processor time |
| --- | --- | --- | --- |
| `288-forwarding` | 0.55% | 0.37% | 2.0 times |
| `384-pipelines` | 0.83% | 0.38% | 2.1 times |
| `512-experts` | 0.16% | 0.08% | 1.2 times |

Not built: a second fine score for the wirings near the front. With a third score as the judge it raised the match from 96.0 to 97.7%, for 64% more re-checks, and scoring all twice gave no more. It also needs a second result for one key.

Test: `tests/simulate/fine/test_luck.py`. Its wiring had 0.69% of luck, against a tolerance of 0.5%.

Cost: up to twice the time of a fine score, for jobs on 17 to 64 busy servers. None of the ten teams has one, and nor has `examples/16k.yaml`.

Open: enough luck is left to cost that front 0.6 to 2.3%. The worst that we saw is 2.4% of a step, on a starved wiring that takes over twice the fastest step. Its test is expected to fail. Left to try: more than 16 draws.
A front of large hashed jobs has its own luck, which this does not touch.

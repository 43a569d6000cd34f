# Faster GPUs make a step longer where it mostly waits for pipeline sends

Kind: wrong answer. Status: open.

Found by the tester of the mended model. It is what remained of [one fault](faster-gpus-lengthen-the-step.md) and [another](sends-hold-up-all-to-alls-within-servers.md).
Of about 1,000 random jobs, three grew by over 1% in the screen, and at most by 6%. A case made for it grew by 14% on GPUs four times as fast.

Cause: only some chunks had experts. The share of a stage's time that all-to-alls fill counted the other chunks' computation, so faster GPUs raised it
towards 1. A pass with experts was then charged the sends of every pass, and grew by more than its own computation shrank.

That cause is mended: the share is that of the passes that have the collective, times their share of all passes. A pass is thus charged only its own sends.
Of 600 random jobs with small layers, at six speeds each, five grew by over 1% before, and at most by 9%. None does now.

Open, in the screen: three still grow by 0.3 to 0.8%, and the report takes over 0.5% for a real difference.
In two that we traced, a floor hid the pass that shrank, or a shorter lead hid less of the all-reduce.

Wrong guesses:

- No charge for sends. The law then held on 795 jobs, but on team 09's front the screen became 8 points faster, and it was too fast already.
- A charge of at most the sends' time for as many bytes as the all-to-all has. It does not bind.
- That the lead is counted twice, in the mix and after it. Dividing it between them changed next to nothing.

Open, in the fine stage: nine of the 600 grow by over 1%. One takes 35.9 ms at 1,000 TFLOP/s and 40.5 ms at 4,000, which is 13% more. A replay of every flow with no short cut gave the same
times for the six worst, so the step's graph really takes longer there. Transfers that start sooner probably meet others.
That was not traced, and nothing shows whether a real cluster would do the same. The model's replicas never drift apart, so a collision repeats in every pass.

Test: the last three of `tests/attack/test_heavy_jobs.py`. The last is an expected failure for each stage.

Cost: none.

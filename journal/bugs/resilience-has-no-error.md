# Under ECMP, fine resilience is far noisier than the report allows for

Kind: wrong answer. Status: open.

Found by the tester of the mended simulators. A ring of 24 leaves on 4,608 GPUs was given from one to ten idle switches a leaf, which carry nothing but change the key.
The ten resiliences ranged from 0.753 to 0.775, and `evaluate --stage fine` gave the two ends a worst slowdown of 17.4% and 13.8%. Sprayed, those two are equal.

The report takes resiliences that are 0.3% apart to differ here, and a gain of 0.01 to be worth paying for. So it can take idle switches to buy resilience.

Cause: a run with a switch down aims at an error of 0.2%, but stops after 0.3 s of seeds. On a thin fabric it then has an error of up to 1.1%.
That error is not saved, and ties use the healthy step's, which was 0.1%. Only one of two like switches is failed, so the score is also below or above the worst of all.

Not tried: enough seeds, which would be about 25 times the work for each such failure. A saved error needs a new field in a result, which older servers drop
during an upgrade. It would also have to allow for the worst of several noisy runs, which leans high.

Test: two expected failures in `tests/attack/test_worst_failure.py`.

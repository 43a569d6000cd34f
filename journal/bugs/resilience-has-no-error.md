# Under ECMP, fine resilience is far noisier than the report allows for

Kind: wrong answer. Status: fixed.

Found in tests of the mended simulators. A ring of 24 leaves on 4,608 GPUs was given from one to ten idle switches a leaf, which carry nothing but change the key.
The ten resiliences ranged from 0.753 to 0.775, and `evaluate --stage fine` gave the two ends a worst slowdown of 17.4% and 13.8%. Sprayed, those two are equal.

The report took resiliences that were 0.3% apart to differ here, and a gain of 0.01 to be worth paying for. So it could take idle switches to buy resilience.

Cause: a run with a switch down stopped after 0.3 s of seeds, and on a thin fabric then had an error of up to 1.1%. That error was not saved, and ties used the healthy step's, which was 0.1%.

Fix:

- Where resilience rests on it, the worst failure is run again with up to 2 s of seeds. So is the next, if that then looks worse.
- Its error is saved. It travels in `needs`, as lifelines do, since older servers would drop a new field.
- Ties, verdicts and "To spend more" use that error. The knee and the leanings give way to the cheapest wiring that they outdo only within the errors.

The ten now range from 0.764 to 0.772, with errors of 0.003 to 0.005, and all 45 pairs of resiliences tie.

A wrong guess: that saving the error is enough. Seven of the 45 pairs still differed, as a few seeds can all miss the rare collisions. One run was 0.015 low, with an error of 0.003.

A third failure is not run again, even if it then looks worse than those two. In 252 re-checks of hashed rings on 1,152 and 4,608 GPUs, 9 ran a second one, and further rounds changed no score.

Test: `tests/attack/test_worst_failure.py`, and those of errors and of the knee in `tests/report/test_pick.py`.

Cost: none under spraying, or where a switch cuts GPUs off. Under ECMP, six re-checks on 64 GPUs took 1.6 times as long. Two of `examples/16k.yaml` took no longer that we could measure.

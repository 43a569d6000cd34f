# A stored campaign changes its meaning when it is given as a file

Kind: wrong answer. Status: fixed.

Found in tests of attention's rate, before release. A job of 65,536 tokens screened at 1.95 s under 0.6.0. `evaluate` gave 3.00 s for the campaign that 0.6.0 had written out, though a store still read it with its one rate.

Cause: the migration asked whether `seq_len` was an integer. A store's JSON has numbers, but those of a file or a request are still text at that point. No other migration reads a value.

Fix: it takes both. A workload whose step was added under `measured` is not given the one rate, which would keep attention's from being fitted.
At first any measurement took it from every workload. Tests of this fix found that a test of NCCL, or another job's step, then changed a long job's meaning.

Test: `test_a_stored_campaign_means_the_same_when_it_is_given_as_a_file` and the next, in `tests/calibration/test_lengths.py`.

Cost: none.

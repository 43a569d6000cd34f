# The screen makes all-to-alls that never leave a server wait for the fabric

Kind: wrong answer. Status: fixed.

Found in tests of the mended model, on random jobs. GPUs that were 25% faster made a step 18% longer, and one step was 2.2 times the fine stage's.
`explain` showed up to 69% of a step as expert traffic, though no token crossed the fabric.

Cause: a stage's sends, and its early all-reduce, were charged to every collective in its passes. Faster GPUs make those fill more of a pass, so the charge grew.

Fix: a stage whose part in a collective stays within servers is charged neither. On 795 random jobs with stages and a collective in their passes, the
screen's root-mean-square error against the fine stage fell from 7.7 to 6.1%, and the worst from 115 to 35%.

A wrong guess: that three rounds leave the share u short of its fixed point. Sixty rounds changed next to nothing.

Test: `test_all_to_alls_within_servers_wait_for_no_send` in `tests/attack/test_heavy_jobs.py`.

Cost: none. The proof's wirings have no such collective, so its digest is the same.

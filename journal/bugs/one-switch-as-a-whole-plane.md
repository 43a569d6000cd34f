# Where one switch is a whole plane of three or more, scores and outages differed

Kind: a wrong answer. Status: fixed.

The model that gave outages the scores' rules found this by reading. With four ports a GPU and one switch for each, the worst switch doubled a step by the scores. `--down` of it, and the cable list without it, gave 4/3.

Cause: both are what NCCL does. A running job that fails over moves the dead port's quarter to the next port. A job that starts during the outage has three ports, and shares evenly. Scores took the first view, and outages take the second if no GPU has that position left.
So the score was the harsher, in a cluster that fits one switch a plane. With two ports they agree.

Fix: scores take the second view there too, since only that one also agrees with the cable list. The screen's table cannot drop a position, so it leaves such a leaf out, and each is screened as an outage instead. No bound guesses a failure on such a wiring. The fine stage drops the position from the ports.
Making the outage harsher was not chosen, as it would contradict what `plane:N` is documented to cost.

Tests: `test_a_switch_that_is_a_whole_plane_costs_the_same_in_an_outage` and the next, in `tests/simulate/test_one_failure.py`.

Cost: one outage for each such leaf. A wiring with under three ports a GPU pays one comparison.

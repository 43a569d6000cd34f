# Where one switch is a whole plane of three or more, scores and outages differ

Kind: a wrong answer. Status: open.

The model that gave outages the scores' rules found this by reading. With four ports a GPU and one switch for each, the worst switch doubles a step by the scores. `--down` of it, and the cable list without it, give 4/3.

Both are what NCCL does. A running job that fails over moves the dead port's quarter to the next port. A job that starts during the outage has three ports, and shares evenly. Scores take the first view, and outages take the second only if no GPU has that position left.
So the score is the harsher, and it needs a cluster that fits one switch a plane. With two ports they agree.

To do: let a failure drop a whole position in the screen's rerouting and in the fine stage's paths. It was not tried. Making the outage harsher would contradict what `plane:N` is documented to cost.

Test: `test_a_switch_that_is_a_whole_plane_costs_the_same_in_an_outage` in `tests/simulate/test_one_failure.py`, which is expected to fail.

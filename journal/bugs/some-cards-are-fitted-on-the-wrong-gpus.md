# A test of some of each machine's cards is fitted on the wrong GPUs

Kind: wrong answer. Status: fixed.

Found in development. With `cluster.gpus_per_server: 1`, a test that used four of each machine's eight cards fitted nothing, where 0.7 is right.

Cause: a machine was split into as many servers as it had ranks, and those were packed on the fabric's first GPUs. So the second machine's ranks sat on the first one's idle cards, and cards' numbers were ignored.

Fix: a machine keeps its place, and each rank its card. Neither the output nor a cable list says how many cards a machine has, since a list names servers. So the measurement can state `gpus_per_machine`,
and is asked for it if the design has room for larger machines than the output shows. We first tried to read it from the list's names, but a list whose hosts hold several servers is refused.

Tests: `test_a_test_of_some_cards_runs_on_those_of_each_machine` and the next, in `tests/calibration/test_as_measured.py`.

Cost: one field. A test on servers of under four GPUs that covers half of its design or less needs it, unless the list names its hosts.

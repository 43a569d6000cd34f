# `check` lists rails on which a drained job has no route

Kind: wrong answer. Status: fixed.

`check` said that `rail-only` fits, where `evaluate` and the search refused it: on 29 of 361 random campaigns, such as servers of 16 with hosts of eight.

Cause: It spares itself the evaluator if the packed jobs keep to their rails, and did not ask whether shifted ranks do.

Fix: That short cut now also needs ranks to shift by whole sets of rails. One of the 361 is still listed, with servers of 18, hosts of six and two rails. It is refused when scored.

Test: `test_check_leaves_out_rails_on_which_only_a_drained_job_has_no_route` in `tests/simulate/test_hosts_out.py`.

# Under DeepEP, a hot expert sent a token twice to its server

Kind: a wrong answer. Status: fixed.

A model acting as a tester of 0.8.0 found it. With 64 experts, top 8, `ep: 64` and `expert_imbalance: 8`, a GPU sent 9.07 GB a step. Every token to every other server is 7.52 GB.

Cause: the chance of a visit under even routing was multiplied by the growth in the server's copies. But a further copy for a server that the token already visits is not sent.

Fix: `busiest_message` works with the chance of a miss. A token misses the server if it misses the hot expert, and then the server's others. Only the first factor changes, from 1 - k / E to 1 - imbalance x k / E.
That is exact for a router without groups, and can never pass one copy. `auto`'s estimate uses the same function, and had ignored the imbalance.

Test: `test_no_token_goes_twice_to_a_server_or_an_expert` in `tests/simulate/workload/test_what_can_run.py`. The next test holds it against 40,000 drawn tokens.

Cost: scores change only under `deepep` with an imbalance. That case's all-to-all is 17% smaller.

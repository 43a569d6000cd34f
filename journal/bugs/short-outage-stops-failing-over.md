# After a few seconds of quick failures, a command waits 160 s for a silent server

Kind: hang. Status: fixed.

Found in tests of clients. For 4 s every connection broke at once. Then one server was silent and the other well, and `list` took 166 s.

Cause: The allowed silence doubled after each round of failures of any kind, and five rounds of refusals take 1.25 s. Nor was it cut to the patience left.

Fix: A server's allowance doubles only when that server was silent. Once each has had two tries, the patience limits it, and the client gives up without
finishing the round. A body that cannot be decompressed, which ended in a traceback, now fails over too.

Tests: `test_quick_failures_do_not_lengthen_the_wait_for_a_silent_server`, `test_it_gives_up_when_its_patience_ends` and
`test_an_answer_that_cannot_be_decoded_is_asked_of_another_server` in `tests/cli/test_failover.py`. No cost.

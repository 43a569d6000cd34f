# A server goes on with reads whose callers have left

Kind: hang. Status: fixed.

Found in traces of [starved clusters](saving-stops-on-starved-machines.md). One request ran for 55 s, long after its caller had given up and asked again.

Cause: only evaluations, uploads and exports looked whether their caller was still there.

Fix: every GET and HEAD, but a worker's connection, looks once a second, and ends if its caller has hung up. Its waiting reads of the store go with it, as does a request that it relayed.
A refresh that callers share goes on, so one who asks again gains from it. A request that changes something is not interrupted.

A real server was given a twentieth of the time, and 26 callers who give up after 3 s. Its longest abandoned request took 5 s, where it had taken 23 s.
A wrong guess was that this would bring its health checks within 3 s: 2 of 18 were, and 2 of 19 before. Such a server is that slow anyway.

Cost: a timer for each read.

Test: `test_a_read_ends_when_its_caller_has_left` in `tests/service/api/test_failures.py`.

# The backlog metric stayed 0 while users' scores and questions waited

Kind: broken promise. Status: fixed.

Found in tests of operators' tools, which scaled a pool on the metric. After a campaign had ended and the workers had left, `score` and `shortlist` were never served.

Cause: The metric summed only running campaigns. Users' work is in one server's memory.

Fix: Each heartbeat counts the scores that users wait for there, and the metric adds a core-second for each. A request that found no worker counts for two minutes more, or until its team has one. A question counts by the scores that it has out, which are half as many again as there are evaluators. A dead server's count stays until its heartbeat is removed, after five minutes.

Test: `test_a_score_that_waits_or_found_no_worker_is_in_every_servers_backlog` in `tests/service/core/test_leaving.py`. Cost: heartbeats gain `users_backlog`, and the metric reads them.

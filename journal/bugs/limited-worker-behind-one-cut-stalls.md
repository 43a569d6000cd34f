# A team's campaigns never finished if its own workers could not reach one node

Kind: hang. Status: fixed.

Found in tests of the core, with tokens limited by `only_teams` and one cut link. A campaign stayed at 74 of 100 until the link was mended.

Cause: A server could own partitions and campaigns if some worker reached it, though that worker might not serve the team.

Fix: Heartbeats also sample the workers of each team that has work. `Reach` keeps only servers that one worker of each such team reaches. If two teams' workers share no server, they [take turns](teams-that-share-no-server.md).

Test: `test_a_campaign_finishes_while_its_teams_workers_cannot_reach_one_server` in `tests/service/core/test_workers_rights.py`.

Cost: while that team has work, all teams do without the servers that it misses. Heartbeats gain `sampled_for`, which is empty where no token is limited.

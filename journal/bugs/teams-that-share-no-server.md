# Of two teams whose workers share no server, one waits for all of the other's work

Kind: hang. Status: fixed.

What was left of [the stall behind one cut link](limited-worker-behind-one-cut-stalls.md). In the simulation, a campaign of 30 never began beside another team's of a million.

Cause: Partitions serve all teams, and go only to servers that each busy team's workers reach. With no such server, the same team always won.

Fix: The teams take turns. Each heartbeat names the turn that its server is ready for, and the least of those holds, so servers need no common clock.
A server is ready for the next once its breeders have had 60 s beyond the reading of their logs. With turns of a fixed length, [a long log would never be read](breeders-that-die-before-reading-the-log.md).

Passing workers' frames on between servers would let both work at once, and let all teams keep the servers that one misses. That is a second way for every message and for its token's checks, and was not built.

Test: `test_teams_whose_workers_share_no_server_take_turns` in `tests/service/core/test_workers_rights.py`.

Cost: Each turn is a takeover of everything, for as long as the links stay cut. Heartbeats gain `turn`.

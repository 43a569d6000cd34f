# A starved server takes on every read, and then answers few in time

Kind: broken promise. Status: fixed.

Found by the author of [the fix for starved servers](starved-servers-time-out.md). With twelve busy loops on a cluster's one core, each server had under a twentieth of it, and got ten reads a second.
One of them answered only three reads in a minute within their callers' 15 s, and failed its health checks for about 100 s. It recovered by itself, and nothing was lost.

Cause: a server limits the memory of the reads under way, but not their number. Each caller that gives up also costs it a new TLS handshake.

Refusing new reads with 503 was tried, while eight were 4 s old and eight younger ones were under way. Beside eight busy loops, the cluster then answered 2 to 5 reads a second, where it had answered 6 to 10, and no sooner.
So that was left out. With it, the fault run passed 4 of 4 times beside four or eight loops, and 1 of 5 beside twelve. Three of those failures were at the start, while stray processes shared the core.

Fix: a starved server works on at most 64 more reads than it has answered in the last 10 s. A further one waits 2 s for a turn, and then gets 503. Each token has two that need no turn.

A fixed limit was tried first, and failed as the earlier try had: a server's reads share their calls to the store, so with fewer under way it answers fewer, and hardly sooner.
These are single runs of 45 s, with three nodes and twelve busy loops on one core, and callers that give up after 15 s:

| Reads a second | Limit | Answered | Refused | Timed out | Median answer, s |
| --- | --- | --- | --- | --- | --- |
| 60 | None | 2,056 | 4 | 640 | 8.2 |
| 60 | 8 | 259 | 2,401 | 40 | 6.3 |
| 60 | 24 | 795 | 1,888 | 17 | 6.4 |
| 60 | **64, and one for each recent answer** | 2,471 | 209 | 20 | 5.0 |
| 150 | None | 2,045 | 38 | 4,667 | 8.3 |
| 150 | **The same** | 2,208 | 1,243 | 3,299 | 8.6 |

At the higher rate half of the callers still time out. A server with so little of a core probably cannot even refuse that many. The collapse to three answers a minute did not recur in these runs, with or without a limit.

Test: `tests/service/api/test_admission.py`.

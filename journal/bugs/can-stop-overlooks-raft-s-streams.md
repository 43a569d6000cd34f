# `can-stop` let the leader stop though Raft could not pass between the others

Kind: wrong answer. Status: fixed.

Found by a review, with a filter that dropped only `/raft` between two followers. `can-stop` let the leader stop, and neither follower served 8 s later.

Cause: It asked each peer port for its version, on a new connection. Votes travel on long-lived streams, which followers do not use until an election.

| Option | |
| --- | --- |
| Read `etcd_network_active_peers` | The review's patch. It sees a stream that is closed. One that has gone silent stays active for seconds, and from 3.5.0 until 3.5.37 and 3.6.18 for minutes. |
| Count the streams' own heartbeats | etcd counts them all under sender 0. |
| Read the sockets' idle times from the kernel | Nothing says which connection is a stream, behind a proxy least of all. |
| **Provoke a Raft message** | Chosen |

Fix: A supervisor posts each peer a pre-vote for term 1 in its member's name. Raft refuses that without changing any state, and sends the refusal the way that it sends a vote. The member's count of bytes from that peer must then grow within 1.5 s.
The peer's own probe raises the same count, so every probe has 1,021 bytes, and a multiple of that proves nothing. The handlers were read in 3.4.23, 3.5 and 3.6, and run on 3.4.23.

Cost: A member's metrics are read once, and once more for each peer.

Tests: `tests/service/node/test_can_stop.py`, with streams that are closed and streams that are silent.

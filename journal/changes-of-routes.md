# Routes go as changes

Each change of a campaign or an owner encoded and compressed all routes again for every connection. With 4,000 workers and 200 campaigns that was 63% of a server's time.

A server now encodes each step between two routes once, and a connection gets only what differs from its last. That lives in the transport, where order and delivery are certain.
In the state machines it would not do: they must bear lost messages, and a lost change would leave a worker wrong for good. A worker that does not ask for changes gets whole routes, also encoded once.

On three servers with 4,000 idle workers each and 200 campaigns, while one campaign a second was submitted and deleted:

| | Before, two runs on another day | Now, one run on a busy machine | Target |
| --- | --- | --- | --- |
| Servers' cores | 2.1 to 2.3 | 1.37 | 0.5 |
| To submit and delete, s | 0.5 to 1.4 | 0.23 to 0.38 | |

With no changes at all they take 0.77. The other 0.6 is probably one write to each of 12,000 sockets for each change, which only telling workers less often would save.

A profile then showed that the heartbeat hashed every worker's name once for each team, which was 22% of a quiet server's samples, and that waking each connection's task to look for silence was 10%.
Names are now hashed once, and silence has a plain timer. Both together, in one run each on a busy machine: 0.74 to 0.59 cores with no changes, and 0.95 to 0.89 with them. What is left is mostly writes to sockets.

Five idle nodes took 1.1 cores on the same day, against a target of 0.25: supervisors 0.47, etcd 0.35 and servers 0.28. Their profiles are flat. The rates of marks, heartbeats and probes set that cost, and they also set how soon a failure is noticed, so we left them.

# A starved node sets its campaigns' pace

Kind: hang. Status: open in part.

Found by the project's own journal, on [flow control](../flow-control.md). A key's lane is fixed, so a campaign went at three times what its slowest partition gave it.

Cause: Only silence moved a partition or a breeder, and a starved server still writes its heartbeats.

Fix: Each submission says how long its claim waited, and each heartbeat has the upper quartile of the last 3 s. A server whose figure is over 0.25 s, and five times the others', for 4 s, *stands aside*
(`service/ownership/respite.py`). It says so in its heartbeat, so all plan alike, and its whole node gives up its partitions. Only a minority of the nodes may.

Three things had spoken against moving anything:

- **The others may have no time to spare.** Workers keep a bounded number of claims out, so the wait at the bottleneck stands for the pace. If another server then lags half as much for 4 s, the node returns.
- **A relieved node looks well.** It returns on trial after 20 s, doubling up to 10 minutes.
- **A breeder that moves loses its leases, and can pass the budget.** So it first grants no more, waits for the last to end, and then vacates its campaign itself.
  It begins that only after 12 s aside, and never while it reads its log.

Workers time the wait, since a server cannot see how long a frame lay in its sockets, or what its host stole. Only a node with a busy partition is timed.

On three real nodes and three cores, the server with the breeder and one partition was stopped for 0.6 s of every 0.64. Each version ran once.

| Wirings a second | Before | First 50 s | Next 20 s |
| --- | --- | --- | --- |
| Old | 230 | 67 | 75 |
| New | 290 | 55 | 160 |

Its partition moved after 15 to 19 s, which gained little, and its breeder after 45 to 50 s. Its first trial began after 60 s. No wiring was repeated.
Those are over twice the stated times, probably since a server's clock counts at most 0.3 s of a pause. The `saturated` benchmarks, which need 32 cores, were not run.

Second fix: The figure was at first the median. Tests of the first fix ran three campaigns on three nodes with two evaluators, and stopped one server in the same way. In both of two runs it kept its partition and its breeder for all 70 s.
One campaign went at about 45 wirings a second, and the others at 170. The guess was that only its asks waited. But a log of the waits showed two kinds: those that met a stop took 0.5 s, and about as many took 0.01 s.
So the median jumped between the two, and seldom stayed high for 4 s, while the upper quartile stayed between 0.42 and 0.55 s. These are real runs of 40 to 70 s:

| Runs for, after each stop of 0.6 s | Its partition was gone, by the median | By the upper quartile |
| --- | --- | --- |
| 0.04 s | At 16 s, at 39 s, and not in 39 s | At 16 s |
| 0.06 s | Not in 41 s | At 16 s |

Its breeder followed within 49 s, no wiring was repeated, and the audits passed. A mean weighted by the wait was as steady, but rose to 0.3 s on one pause, and was not taken.

Its tests looked for sound servers that now stand aside. On three real nodes, whose four cores also ran tests, nothing moved in 150 s. In five simulations of 2 to 10 minutes, all three servers were full, or paused at random for up to 1.5 s.
One stood aside three times in all, against once by the median, and never two together. The results saved differed by under 0.4%.

Third fix: On 1,000 cores a node that lost 55% of its time to its host [never stood aside](../where-the-time-goes.md), since all nodes' waits were long. Each heartbeat now has the stolen share of the time that its machine wanted.
A node stands aside while that is over a half, and twice the others' median. That needs no load, so it is given no campaign at all. A node that stood aside had also become the best place for mirrors, as it owned nothing, and no longer is.
At light load the share is high on sound machines too, since each waking waits for the host. Only the simulation has shown this rule at work.

Not covered: Only claims are timed. An expected failure in `tests/service/core/test_respite.py` shows that slow asks alone go unnoticed. No real run has shown that.

A wrong guess: the first version came back only if another lagged fully as much. In a full cluster, the server that took the partition then stood aside itself, and so on round.
Now a lag that came with another's partition is not passed on. The run above had the first version. These are results in 90 s of the simulation, where two servers can each take only 20 submissions a second:

| The third takes | Old | First version | Now |
| --- | --- | --- | --- |
| 20 a second | 4,938 | 4,956 | Not run |
| 15 | 4,249 | 3,147 | 4,009 |
| 4 | 2,561 | Not run | 2,749 |

Test: `test_one_slow_server_of_three_leaves_a_campaign_half_of_its_pace` in `tests/service/core/test_starved.py`, and `test_respite.py`.

Cost: Each trial moves partitions twice, and each new owner reads their lanes. That can also happen with no fault, if one server is overloaded, and cost 6% above. A campaign that is handed on waits for its longest task.
Submissions gain `waited_s`, and heartbeats `lag_s` and `stands_aside`.

# Saving stops, instead of slowing, on machines that are starved

Kind: hang. Status: open.

Found by the project's own journal: [two stalls](../fault-testing.md#one-stall), of 120 s and 41.9 s, at load averages of 94 and 160. Neither came back on a second run.

Cause: Not proven. One way to such a stall is shown in a model: a call to etcd is given up after 6 s, so nothing is saved while every member takes longer than that. At 5 s saving goes
on, and so it does if only a minority takes 7 s. That fits the first stall, in which the supervisors heard from no peer for 35 s at a time.

A wrong guess was that slow servers keep taking each other's partitions. In the simulation, with one or all servers' calls taking up to 6 s, a campaign never went over 5 s without a result.

Looking for it turned up [another stall](slow-reads-stop-all-saving.md), whose cause is newer than these two.

It is not fixed. A limit that grows with the failures would also lengthen the wait for a member that hangs, and nothing shows that it would have helped in those two runs.

Test: `tests/store/test_overload.py`, expected to fail.

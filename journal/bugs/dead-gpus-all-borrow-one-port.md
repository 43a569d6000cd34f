# A run of GPUs with no live port all borrow one neighbour's

Kind: wrong answer. Status: fixed.

Found in tests of the clients. Half a rack with no cables gave eight times the step. Under `nic_failover: server` a failed leaf did the same:
one that held 18 GPUs of a server of 36 made a step 3.9 times as long, since one port carried 19 GPUs and 17 ports only their own.

Cause: every such GPU took the next live one of its server. Both stages and their twins had that rule, so they agreed.

Fix: a live GPU takes only an even share of the dead ones, rounded up, and the nearest first. That step is now 1.16 times as long. One dead GPU in a server goes where it did.
The rule is in `lend_ports`, where there were three copies. It still treats every rotation of a server's GPUs alike, which the screen's symmetries need.

Test: `tests/attack/test_dead_gpus.py`.

Cost: no more is routed. Scores change for cable lists with uncabled GPUs side by side, and under `nic_failover: server` for leaves that hold several GPUs of a server.

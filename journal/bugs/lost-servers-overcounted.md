# One missing cable makes resilience count all 256 GPUs as cut off, where 8 are

Kind: wrong answer. Status: fixed.

Found in tests of scores. In two planes that lacked one cable, every server was counted as lost. With three leaves under one
spine, 64 GPUs were where 48 are. The project's own journal had a third case: on overlapping planes the product lost 7 servers and the twin 5.

Cause: a GPU counted as lost if it missed a peer that was itself lost, and the piece with the most GPUs carried on, not that with the most
whole servers. The twin and the docs stated nearly the same rule. Under `nic_failover: server`, all but the largest island were lost.

Fix: both modes count the fewest servers without which every route remains (`fabric/losses.py`). A quick test shows that losing the strays is
the least for nearly every switch. For the rest a branch and bound finds it. It has a limit of steps, past which the count may be too high.
The twin takes a largest clique from networkx, and the one-sided test is an equality.

Test: `tests/fabric/test_reach.py`.

Cost: on frozen proposals at 16,384 GPUs the count took 0.1 to 0.8 ms on average, and takes 0.1 to 5.5 ms, and at most 0.6 s.

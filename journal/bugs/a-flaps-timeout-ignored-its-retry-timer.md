# A flap's timeout ignored its retry timer

Kind: a wrong answer. Status: fixed.

A model acting as a tester of 0.8.0 found it. With `retry_s: 1.0737`, which is `NCCL_IB_TIMEOUT=18`, flaps of 10 s counted as short stalls: 0 stops a year, where there are 128.

Cause: `timeout_s` had a fixed default of 30.065 s, which would have been 28 retries. A queue pair makes at most seven.

Fix: the default is 7 x `retry_s`, also for an offer that claims its own `retry_s`. That offer's timeout is stored with it, and is weighed as one of its claims. A new campaign with a `retry_s` above its `timeout_s` is refused.
A stored campaign has both values written out, and so keeps its meaning.

I also tried deriving `retry_s` from a lone `timeout_s`. That made a vendor who claims only a longer timeout claim slower retries too, which NICs with their own retransmission do not have, so I took it out.

Test: `tests/campaign/test_timers.py`.

Cost: no score changes.

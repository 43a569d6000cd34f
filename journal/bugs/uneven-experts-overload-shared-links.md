# Uneven experts put too much on shared links

Kind: a wrong answer. Status: open.

It has been known since `expert_imbalance` was written, and showed again while [a hot expert's traffic](a-hot-expert-sent-a-token-twice.md) was being capped.

Every message of an all-to-all is as large as the busiest receiver's. That is right for its NIC, which sets the pace on a full fabric. But an imbalance only moves tokens, so the sum of all messages should not grow.
With `dispatcher: alltoall`, one expert a GPU and an imbalance of 4, uplinks carry four times their bytes. So a thin fabric looks worse than it is, and the pick can be too dear. Under `deepep`, with 64 experts, top 4 and eight servers, the same imbalance adds 27%.

Cause: both simulators take an all-to-all as one square block of equal messages for each stage.

I looked at sending the hot expert's excess as a second round of plain pairs, and did not build it. Plain pairs are not relayed within a server, so they would cross rails where the real messages do not, and a rail-only fabric would have no route. Sent to the hot server's GPU on the sender's own rail, they would miss the one NIC that limits.
A fix needs a block of messages with one receiver, in the loads of the screen and of the fine stage.

Test: `test_uneven_experts_add_nothing_to_the_bytes_of_a_whole_all_to_all` in `tests/simulate/workload/test_what_can_run.py` is expected to fail.

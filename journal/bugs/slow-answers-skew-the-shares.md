# Slow answers give a team with more campaigns more than its share

Kind: broken promise. Status: open. It costs only time.

Found in tests of the clients' record. Team a had four campaigns, and b and c one each. In the 100 s after all nodes rebooted, a got 44 core-seconds, b 29 and c 30.
A later run of that case was even, with answers that took about 0.1 s. With no reboot, and every breeder stopped for 0.25 s of each 0.3, the teams got 6.0, 2.3 and 1.4 in 12 s.
So the reboot probably only slowed some answers. That link was not shown.

Cause: A worker holds one ask with each campaign, and sizes it by the mean wait of all campaigns (`service/worker/demand.py`). One campaign whose answers are slower than that, or take over 0.2 s,
cannot bring its team's share. A team with four has four asks out, and fills the backlog.

Tried: A team that is owed time asks for its share of twice its last wait, counted up to 0.3 s. These are core-seconds of a and of b in the test's minute:

| Waits of a, and of the others | As it is | Larger asks | Also with a full backlog, less what it holds | The same, with nothing taken off |
| --- | --- | --- | --- | --- |
| 0.05 s, 0.15 s | 58, 31 | 40, 39 | 40, 39 | 40, 39 |
| 0.05 s, 0.25 s | 63, 23 | 52, 28 | 59, 28 | 54, 30 |
| 0.3 s, 0.3 s | 45, 36 | 45, 36 | 58, 29 | 51, 31 |

On real nodes with the stopped breeders, the last two gave 4.6, 3.4 and 3.7, and 3.9, 2.3 and 2.8, in one run each. Those runs say little, since servers replaced some breeders as stuck. None was kept: each leaves a skew, two worsen a case,
and larger asks hold more tasks on a worker, at a cost that was not measured. Timing a wait from before the ask's amendments changed nothing, and the cap of 256 tasks an ask is not reached.
Not tried: a second ask in flight for a team that is owed time.

Test: `test_a_team_gets_its_share_though_its_only_breeder_answers_slowly` in `tests/service/core/test_demand.py`, which is expected to fail.

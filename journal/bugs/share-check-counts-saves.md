# The check of fair shares took long scores for starvation

Kind: wrong test. Status: fixed.

Found in the run of teams 01 to 08 on five nodes. The record broke `fair_shares` 45 times: a campaign saved nothing for 45 s while other teams saved.

Cause: The promise is a share of processor time, and the check counted saves. It was written for small campaigns. Here six teams shared about six cores, and a final score took 15 to 70 core-seconds.
From 1,089 to 1,450 s the six teams had 304, 334, 355, 386, 452 and 538 core-seconds, and the one with the least was down to its last score.

Fix: A wait of 45 s is excused only until the other teams have each had four times the processor time of the scores that end it. That allows one score on each of two workers, at half a share.
For a wait that nothing ends, the check is as before. The four was chosen before the record was judged again. With 1, 2, 3 and 4 it has 35, 5, 0 and 0 breaks.
A first try still had 19, since a list can count a score a second before its time. The run was not repeated: the same record was judged again.

Its second reading found no team starved either. From the start of each of the 24 long waits until 180 s after it, the team had at least 0.78 of the others' mean time, except on one team's last two lone scores (0.61 and 0.70).
But the new check excused too much: a score of 0.5 s if the others had had little, a hog beside idle teams, and a team that never got more than a quarter of a share.
Now the scores must take a second, the others' mean is weighted by their time, and within three more such waits the team must show half of that mean. These limits were chosen with the record in view, and it keeps them.

Test: `test_a_team_may_save_nothing_only_while_its_share_finishes_a_long_score` in `tests/faults/test_history.py`.

Cost: None to the product.

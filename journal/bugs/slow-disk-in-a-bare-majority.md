# One slow disk stopped all saving if its node was in the bare majority that started

Kind: hang. Status: fixed.

Found by the project's own journal. It stopped five nodes for 79 s.

Cause: After an outage only a bare majority started, and the rest needed its commits to change the members.

Fix: Any node that has taken the newest log starts, and the rest need one commit, and no change of members. It was not timed again
with a slow disk.

Test: `tests/service/node/test_decide.py`, the model.

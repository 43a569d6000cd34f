# A learner that could not start kept every other node from rejoining

Kind: hang. Status: fixed.

Found in tests of nodes. A rebooted node still waited after 60 s.

Cause: Every rejoin went through etcd's one place for a learner, and a turn had no limit.

Fix: Only added nodes are learners, and a turn ends after 4 s of absence or 120 s in all.

Test: `tests/service/node/test_decide.py`.

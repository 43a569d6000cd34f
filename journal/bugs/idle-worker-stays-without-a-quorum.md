# A worker with `--idle-exit-s` stayed for as long as its cluster had no quorum

Kind: a hang. Status: fixed.

Found by a model that tested the core under faults. With two nodes of three killed, the last server kept its workers' connections and could save nothing. A worker with `--idle-exit-s 5` was still there after 60 s, so a paid pool stayed allocated for the whole outage.

Cause: [the earlier fix](idle-worker-never-leaves-a-dead-cluster.md) stopped counting jobs that wait only once every connection had closed.

Fix: waiting never counts. A worker has worked when it computes, is given a task or has a result saved, so the rule no longer looks at connections. That covers a full store too.

Test: `test_a_worker_is_idle_while_its_servers_can_save_nothing`, in `tests/service/core/test_leaving.py`. Cost: after an outage longer than the idle time, its unsaved scores are computed again.

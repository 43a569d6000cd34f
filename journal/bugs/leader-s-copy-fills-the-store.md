# A node that falls back on the leader's copy can make the leader's file grow until campaigns stop

Kind: hang. Status: open.

Found by the project's own journal. It stopped five campaigns on real machines, before fetching was built.

Cause: etcd frees no page while it sends a copy, and the log may outrun the member meanwhile.

Fix: Only in part. Damaged fetches and peers of 0.3.0 do not lead to the copy any more. A node whose store opens more slowly than
the leader's log moves on still takes it, after eight tries, since it has no other way back. That needs peak load and several GB,
and was not reached here.

Test: `tests/service/node/test_decide.py`, expected to fail; `tests/service/node/test_fetching_faults.py` shows the fall back.

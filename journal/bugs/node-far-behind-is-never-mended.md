# A damaged node whose revision is far behind is never mended

Kind: hang. Status: fixed.

Found in tests of the core, on three real nodes, with `python -m validation.quiet_damage heartbeat`. A node was down for 75 s, and one bit changed in its copy of a heartbeat.
As it caught up it refused every commit that was guarded on that. `cluster status` then showed it serving, hundreds of revisions behind, for good. When one other node died, every request got 503.
A changed place in the log did the same.

Cause: A node asks another for its page at its own revision. The others had compacted that revision, which counted as a slow read, so the comparison was put off each time.

Fix: It then asks for the other's newest revision, and sends an entry through the log. A sound member has reached that revision by then. One that has not is judged at it, as lacking it (`service/node/scrub/audit.py`).

Cost: Two further calls after a comparison that a compaction overtook.

Test: `tests/service/node/test_audit.py`.

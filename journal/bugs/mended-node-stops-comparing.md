# A node whose revision once jumped stops comparing its store

Kind: hang. Status: fixed.

Found in tests of the core, by reading, and shown on three real nodes with `python -m validation.quiet_damage jump`. One bit raised a node's last revision. The node noticed, and fetched its store anew.
A second changed bit, a minute later, was never noticed. When one other node died, every request got 503.

Cause: A client of etcd refused any answer below the highest revision that it had seen, even one that only the damaged member had given. So the node refused its own mended member until its process was restarted.
By the code, a server could refuse every member in that way, if the damaged one stopped just after answering.

Fix: Only a revision that a second voter has confirmed, and that a caller was given, is remembered (`store/etcd_failover.py`).

Cost: None.

Test: `tests/service/node/test_audit.py`.

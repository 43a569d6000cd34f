# Nodes accept etcd 3.6, which has never been run

Kind: broken promise. Status: open.

Found by the project's own journal. It was never shown. They also took an upgrade to it from before 3.5.26.

Cause: Only the present version was checked.

Fix: In part. A node records the etcd that it ran, and refuses 3.6 straight after an earlier one than 3.5.26. No build of 3.5 or
3.6 was at hand, so recovery was only read against their source.

Test: `tests/service/node/test_proof.py`.

# Interrupted claims filled a worker's window for good

Kind: hang. Status: fixed.

Found by a reader of the new flow control, before any release.

Cause: a job whose evaluator was killed while it awaited its claim went back to waiting, but kept its place in the partition's window. If it was then revoked, the place was never freed.
After 17 such jobs a worker of four evaluators sent no further batch of claims to that partition, and went on renewing their leases.

Fix: a job leaves the window whenever it starts again or ends.

Test: `tests/service/core/test_claim_windows.py`.

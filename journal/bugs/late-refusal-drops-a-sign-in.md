# A late refusal dropped a sign-in

Kind: broken promise. Status: fixed.

Found in tests of clients. A user signed out during an upload, and the next sign-in ended with "your token has been revoked".

Cause: The form that had been left asked for a draft with no token. That equalled the tab's lack of one, so the 401 counted as a revocation.

Fix: Only a token that was sent can be revoked, and a form that has been left asks for nothing.

Test: `tests/service/web/test_verdicts.py`.

Cost: None.

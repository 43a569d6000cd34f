# A first token that is revoked during an upgrade still works on nodes of 0.4.0

Kind: security. Status: fixed.

Found in tests of upgrades, in unreleased code. The upgraded node of three answered 204 to revoking the first admin token. The other two went on taking it for an admin's.

Cause: 0.4.0 reads the first tokens from its configuration, and knows no record of their revocation.

Fix: revoking one gets 409 while a server of another release is live. An old node that is down just then
[still takes the token](first-token-outlives-revoking-on-an-absent-old-node.md).

Test: `tests/service/api/test_revoking.py`.

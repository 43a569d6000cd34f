# A worker's token that a node of 0.4.0 has revoked still passes on upgraded nodes for a moment

Kind: broken promise. Status: fixed.

Found in tests of the last fixes, in `python -m validation.history --upgrade-from`. One of three nodes was upgraded. A node of 0.4.0 confirmed
the revocation, and 1 ms later the upgraded one answered the token with 403, as if it were valid, and not 401.

Cause: A server trusts one look at a worker's token for 3 s, and revoking waits as long. 0.4.0 does not wait.

Fix: While a server of another release is live, each request with a created worker's token gets a new look. A connection that is already open keeps at most 3 s,
where 0.4.0 promises 10 s for its revocations.

Test: `tests/service/api/test_revoking.py`, and `validation/revoking_in_an_upgrade.py` with the old release.

Cost: During an upgrade, one read of the store for each connection of such a worker.

Since 0.6.0 [one release runs at a time](../one-release-at-a-time.md), so what served only two releases at once is gone, with its tests and scripts.

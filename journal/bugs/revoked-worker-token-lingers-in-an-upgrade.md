# A worker's token that a node of 0.4.0 has revoked still passes on upgraded nodes for a moment

Kind: broken promise. Status: open.

Found by the tester of the last fixes, in `python -m validation.history --upgrade-from`. One of three nodes was upgraded. A node of 0.4.0 confirmed
the revocation, and 1 ms later the upgraded one answered the token with 403, as if it were valid, and not 401.

Cause: a server trusts one look at a worker's token for 3 s, and revoking waits as long. 0.4.0 does not wait. So the token can connect and submit until the
next look, which comes within 0.5 s, or for 3 s if the store is slow. It happens only while the nodes are of both releases, and to no other role.
A worker that was connected to 0.4.0 had 10 s.

No fix was tried. Wait 3 s after revoking a worker's token during an upgrade, or revoke it through an upgraded node.

Test: `validation/revoking_in_an_upgrade.py`, which needs the old release. It passed 5 of 5 revoked tokens, and none of 5 that an upgraded node revoked.

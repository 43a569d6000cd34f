# A first token that was revoked while a node of 0.4.0 was down worked on that node again

Kind: security. Status: fixed.

Found in tests of the operator's tools. The last node of 0.4.0 was down for 12 s, and revoking the first admin token got 204. That node started again on 0.4.0 and took the revoked token.
An admin token that was made there was then valid everywhere.

Cause: 0.4.0 knows no record of such a revocation, and [the refusal](first-token-outlives-revoking-in-an-upgrade.md) went by the releases of the servers that were live.

Fix: [one release runs at a time](../one-release-at-a-time.md). The other nodes refuse one of an older release, so it never serves. The refusal to revoke is gone too.
The other way was to refuse while any member might still be old. A leaked token could then not have been revoked for as long as one node was down.

Test: `test_a_node_of_another_release_is_refused_until_the_majority_runs_it` in `tests/service/node/test_versions.py`.

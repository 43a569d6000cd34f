# A first token that is revoked while a node of 0.4.0 is down works on that node again

Kind: security. Status: open.

Found by the tester of the operator's tools. The last node of 0.4.0 was down for 12 s, and revoking the first admin token got 204. That node started again on 0.4.0 and took the revoked token.
An admin token that was made there was then valid everywhere. The same gap had been noted as a limit of [the earlier fix](first-token-outlives-revoking-in-an-upgrade.md), but not in the README.

Cause: 0.4.0 knows no record of such a revocation, and the refusal goes by the releases of the servers that are live.

Fix: None has been tried. The nodes' ledger knows which members have never run this release (`~knows-eras`), but the servers cannot read it. Each node would have to pass that to its servers, and keep it current.
A token that has leaked could then not be revoked for as long as one old node is down, until that is removed.

Test: `test_no_first_token_is_revoked_while_an_absent_node_may_be_of_an_older_release` in `tests/service/node/test_outages.py`, expected to fail. It stands in for the old node by deleting its entry in the ledger.

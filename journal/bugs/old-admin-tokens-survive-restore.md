# Admin and worker tokens from `token create` still worked after a restore

Kind: security. Status: fixed.

Found in tests of the operator's tools. The old admin token listed the restored cluster's tokens.

Cause: `restore` kept every token's record.

Fix: It deletes those of the two roles from the snapshot.

Test: `tests/service/node/test_backups.py`.

Cost: They have to be created again.

# After `cluster up`, any local user could read and change the store with no token

Kind: security. Status: fixed.

Found in tests of the operator's tools. A plain request to etcd's port read every record, and a deletion there removed a campaign.

Cause: `cluster up`, and `restore` with no hosts, made a cluster with no certificates.

Fix: they make them as `init` does. Only the servers stay without TLS, so that clients and browsers need no authority.

Test: `tests/cli/test_local_cluster.py`.

Cost: TLS between servers and etcd, which was not measured. A member's address names its scheme, so a cluster that exists stays
open until it is restored from a backup.

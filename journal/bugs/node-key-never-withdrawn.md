# A removed node's key still opens the store

Kind: security. Status: open.

Found by reading the project's own docs and journal. After `cluster remove n3`, n3's certificate still completes a request to another node's etcd.

The cause: etcd and the supervisors accept whatever the cluster's authority has signed.

No fix was built. We tried `--client-crl-file` on etcd 3.4.23, and read `pkg/transport/listener_tls.go`:

- The list is read at each handshake, so a change needs no restart. It goes by serial number alone.
- Its signature is not checked. One that another key had signed took effect, so a supervisor could write it without the authority's key.
- A connection that was already open goes on working.
- While the file is missing, every caller is refused.

That is not enough for a sound fix:

- Every node's folder holds the plan, with the first admin and worker tokens. A retired folder would still open every campaign through the API.
  Those would have to be replaced at each removal, on the other nodes, the workers and the clients.
- Certificates are issued again at each change of plan, and no serial numbers are on record. An existing cluster's older ones cannot be listed,
  so it needs a new authority.
- The list has to reach a node that was away before its member listens, and open connections have to be cut.

The test is `tests/cli/test_node_keys.py`.

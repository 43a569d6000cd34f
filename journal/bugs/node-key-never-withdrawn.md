# A removed node's key still opens the store

Kind: security. Status: open.

Found by reading the project's own docs and journal. After `cluster remove n3`, n3's certificate still completes a request to another node's etcd.

The cause: etcd and the supervisors accept whatever the cluster's authority has signed. No fix was tried. etcd takes a revocation list with
`--client-crl-file` and `--peer-crl-file`, but certificates are issued again at each change of plan, no serial numbers are on record, and the list
would have to reach every node.

The test is `tests/cli/test_node_keys.py`.

# A mistyped host stops clients, workers and new nodes

Kind: crash. Status: fixed.

Found in tests of the operator's tools. `cluster add '[::1:]'` succeeded. Every command then refused the list in `client.env`, and workers and the next new node ended with a traceback.
`10.0..1` was accepted too. `cluster restore` with hosts ignored `--port` and `--nodes` in silence, and the printed line with `client.env` could not be pasted if the folder's name had a space.

Cause: An address was checked only for its characters.

Fix: It must be an IPv6 address, an IPv4 address, or a name whose parts DNS can hold. `restore` refuses options that it would ignore, and paths in printed commands are quoted.

Test: `tests/cli/test_creating_a_cluster.py`.

Cost: None.

# A second copy of a node opens data that is in use

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. `fabricsearch node prod/n1 --data DIR`, beside the node that ran on `DIR` from another copy of that folder, examined the live store. In 25 of 25 tries it logged that a sound
store's log had lost entries, and then ended on a port in use, with status 1. That examination may also write to the store, though no such write was seen.

Cause: Only the node's folder was locked.

Fix: The data folder is locked too, before anything in it is read. The second process exits with 2.

Test: `tests/service/node/test_data_in_use.py`.

Cost: None.

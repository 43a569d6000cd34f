# A server uses only the members that it knew when it started

Kind: hang. Status: fixed.

Found by reading, and shown by a test. Once the other nodes had all been added or replaced since, a server answered nothing while its own node's member was stopped.

Cause: Its list of etcd's endpoints was fixed at its start.

Fix: It adds the voters from the list that it already keeps for confirming answers.

Cost: None.

Test: `tests/service/node/test_folders_of_nodes.py`.

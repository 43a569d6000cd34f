# `cluster backup` waited for ever if the node that it copied from was lost

Kind: hang. Status: fixed.

Found in tests of the operator's tools. It was still waiting, silently, after 90 s.

Cause: `etcdctl snapshot save` had one endpoint and no time limit.

Fix: Each call has 20 s, and another node is asked. etcd's other tools are ended once they make no progress, or for defragmenting
too little.

Test: `tests/service/node/test_backups.py` and `tests/service/node/test_upkeep.py`.

Cost: None.

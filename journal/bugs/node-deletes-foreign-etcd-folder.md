# `node --data DIR` deleted a folder named `etcd` that was not its own

Kind: loss. Status: fixed.

Found in tests of the operator's tools. Another service's files were gone, with no word.

Cause: Any `etcd` folder was set aside, and then deleted.

Fix: Without `member.json`, a folder of any name that a node uses must be empty or hold this cluster's log. Otherwise the node
exits with 2.

Test: `tests/service/node/test_members.py`.

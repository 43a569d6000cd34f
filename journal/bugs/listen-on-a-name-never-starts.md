# `node --listen HOST` with a host's name never started

Kind: hang. Status: fixed.

Found in tests of the project's assumptions. etcd ended 22 times in 40 s, and nothing said why.

Cause: etcd binds only to numeric addresses.

Fix: The node resolves the name, and refuses one that it cannot.

Test: `tests/service/node/test_members.py`.

# A full disk under a node's folder stops its first start after an upgrade

Kind: hang. Status: fixed.

Found by reading, and shown by a test in which that write fails. The node tried again for ever, and never started its member.

Cause: It had to write `withdrawn.crl` first, which 0.4.0 did not have.

Fix: Without a whole list the member starts without one, as it ran before. It is restarted once the list has been written and names a key.

Cost: That one restart. Until the disk has room, the node refuses no removed node's key, and does not report that it does.

Test: `tests/service/node/test_withdrawn_keys.py`.

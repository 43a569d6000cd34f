# A changed bit in `member.json` could end a node with an unforeseen error

Kind: crash. Status: fixed.

Found in tests of nodes. 33 of 4,904 changed bits did.

Cause: The record had no checksum.

Fix: It has one, and a garbled record counts as none: the log and the peers tell all that it did.

Test: `tests/service/node/test_proof.py`.

# With `/dev/shm` full, the proof of a disk stopped advancing, and would have passed an old one

Kind: loss. Status: fixed.

Found in tests of nodes. It was a suspicion, and was not shown on real nodes.

Cause: A failure to write the mark was ignored.

Fix: A mark that cannot be written is deleted, so the next start counts as a reboot.

Test: `tests/service/node/test_proof.py`.

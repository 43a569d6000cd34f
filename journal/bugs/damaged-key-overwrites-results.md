# A damaged key on one node gets results overwritten on all

Kind: loss. Status: fixed.

Found in tests of nodes. One bit changed in the key of a lane's last batch on one node, and the campaign was extended.
The sound nodes lost 12 of 32 results.

The partition's owner read the lane from its nearest member, took it for empty, and wrote its first batch again.

Reads rest on two copies. Each commit is also guarded on its batches' keys being free, and a partition that finds one taken
reads its lanes again.

The tests are in `tests/store/test_damaged_member.py` and `tests/service/core/test_damage.py`.
[two-copies.md](../two-copies.md) has the design, the wrong guesses and the cost.

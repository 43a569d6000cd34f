# An operator's folder that is rolled back block by block founds an old backup again

Kind: loss. Status: a limit.

Found by reasoning. It is what remains of [a safe copy that founded again](safe-copy-founds-an-old-backup-again.md).
It takes the loss of every node's disk, an operator's disk that goes back to between `restore` and `found`, and a second `found`. The cluster then starts from that backup, though a later one may exist.

Cause: Every disk and process is then just as it was before the first `found`, which must succeed.

Considered: Inodes and change times go back with the blocks. An expiry would rest on a clock, and only narrow the window. Always asking for `--never-ran` would make it a habit. `found` prints the backup's date.
Nothing in reach differs from the first time, so no fix exists. It is one of the [ways to lose a result](../../docs/guarantees.md#every-way-to-lose-a-result).

Test: `test_an_operator_s_folder_that_is_rolled_back_in_place_founds_nothing` in `tests/service/node/test_members.py`, which is expected to fail.

# A damaged key on one node hides a third of a campaign's results

Kind: wrong answer. Status: fixed.

Found in tests of nodes. One bit changed in a batch's key, and that node streamed 20 of 32 results with status 200.

No checksum covered the key, and a lane that had lost its last batch had no gap to show it.

Reads rest on two copies, and a new batch holds its key's checksum. A reader that ends with fewer results than the breeder's
notes count raises an error. So a front with `upto`, and a new quote, read the log to its end.

The tests are in `tests/store/test_damaged_member.py` and `tests/service/core/test_damage.py`.
[two-copies.md](../two-copies.md) has the design, the wrong guesses and the cost.

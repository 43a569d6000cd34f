# The pages' exports of a stored cable list hold memory without limit

Kind: crash. Status: fixed.

Found in tests of clients. 150 exports of a list of 8 MiB grew a node by 1,387 MiB.

The cause: each read the list and then waited for a child. The fix: it waits for its turn first, and the same requests grow the node by 171 MiB. An
evaluation by `sha256` reads only the list's first part. One turn for each team was tried first, and 22 of the 150 got no answer in the script's time.

The test is in `tests/service/api/test_exhaustion.py`.

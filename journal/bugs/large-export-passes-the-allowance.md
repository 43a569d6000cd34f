# A server holds a large export whole, and counts only part of it

Kind: broken promise. Status: fixed.

A lead from testing, from reading the code. The `graphml` of a multi-plane wiring of `benchmarks/128k.yaml` has 265 MB, and a server allows 192 MiB for all answers.

Cause: One answer counts as at most a team's share, 144 MiB, so that any can be sent. The file also came from its child process in several copies, before it was counted at all.

Fix: The child compresses it. The server holds and counts that, and decompresses it a little at a time for a caller who does not take zstd.
Those 265 MB become 5.7 MB, and that wiring's cable list of 81 MB becomes 5.8 MB. A file of over 128 MiB even so is refused, with the command that writes it.

A temporary file was weighed, but would fail on a full disk, or fill one. Sending from the child would let slow readers keep the few children from other teams.

Test: `test_a_server_never_holds_a_large_export_whole` in `tests/service/api/test_memory.py`.

Cost: An export in gzip has no `Content-Length`. A small one counts as 2.5 MiB, so it too can get 503 from a server that is full.

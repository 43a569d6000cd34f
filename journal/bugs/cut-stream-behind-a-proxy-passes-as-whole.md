# Behind a proxy that ends answers by closing, a cut stream passes as whole

Kind: wrong answer. Status: fixed.

Found in tests of clients. With a reverse proxy that sent no chunks and asked for no compression, `results` gave 41 of 80 results and status 0.

Cause: The server refuses HTTP/1.0 for this reason, but the client took any end of a body for its end.

Fix: A read counts only if it has a length, chunks or a whole zstd frame. Any other fails over, and the message names the cause.

Test: `test_a_stream_whose_end_cannot_be_told_from_a_cut_is_not_taken_for_whole` in `tests/cli/test_failover.py`.

Cost: `results` no longer works through a proxy that drops both chunks and compression.

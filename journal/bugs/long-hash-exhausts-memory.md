# An evaluation with a very long hash makes a server hold gigabytes

Kind: security. Status: fixed.

Found in tests of the fixes to memory. Three gzipped requests of 20 KB, each with a `sha256` of 20 MiB, left a server 3,268 MiB larger, and got a false 503.

Cause: The hash became a key of the store unchecked. etcd refused the read for its size, which counted as an outage, so the read was sent again and again.

Fix: A hash that is too long is refused with 422 as the design is read.

Test: `test_a_hash_of_any_length_does_not_reach_the_store` in `tests/service/api/test_memory.py`. No cost.

# Through a proxy, a client never recovers from a long pause of its server

Kind: hang. Status: fixed.

Found in tests of clients. After 100 handshakes had timed out inside the proxy's tunnels, the client got only `PoolTimeout`, even once the server was back.

Cause: httpcore leaves a tunnel whose handshake failed in its pool, as if it were in use. Fix: After a failure through a proxy, the client starts a new pool.

Test: `test_failed_handshakes_in_a_proxys_tunnels_do_not_use_up_the_pool` in `tests/cli/test_failover.py`. Cost: a new connection after such a failure.

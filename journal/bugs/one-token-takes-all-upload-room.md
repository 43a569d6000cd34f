# One token can take all of a server's room for uploads

Kind: security. Status: fixed.

Found in tests of clients. Two slow uploads, with `Bearer` and `bearer`, kept another team's `submit` out.

The cause: shares went by the raw header, and a trickle never counted as stalled. The fix: shares go by team, and a connection that falls 2 s behind
32 KiB/s gives way when room is short. A server that only relays a token that it has never looked up counts it by itself. A team's tokens now share
one part.

The test is in `tests/service/api/test_exhaustion.py`.

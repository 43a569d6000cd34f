# One changed bit makes a token another team's

Kind: security. Status: fixed.

Found in tests of clients' histories. One bit changed in a token's team on one node, and the token read another team's campaign there.
Another damaged token made the list of tokens fail.

A token's record was plain JSON, with no checksum.

The record holds a checksum, and a server that starts adds it to old records. A token that is damaged on every copy allows nothing,
is listed by its id, and can be revoked.

The test is in `tests/service/core/test_damage.py`. The envelope of the other records would have locked out servers of 0.4.0 during an upgrade.
They ignore the new field.

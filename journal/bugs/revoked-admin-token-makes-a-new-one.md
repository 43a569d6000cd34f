# A revoked admin token can still make a new one, through a request whose body comes late

Kind: security. Status: fixed.

Found in tests of clients. The headers were sent, the token was revoked, and 15 s later the body got a new admin's secret.

The cause: the token was looked up only when the headers came. The fix: each commit is guarded on the token, as
[requests-once.md](../requests-once.md) says, and a body that comes late is followed by another look. It costs such a request one read.

The test is in `tests/service/api/test_revoking.py`.

# A worker's token still works after a revocation that had to be repeated

Kind: security. Status: fixed.

Found in tests of the fixes to requests. A proxy broke the connection while the server was waiting for the others to notice. The client's repeat
got 404, which it rightly took for success, after 0.1 s. Another server still accepted the token, as it may for 3 s.

The cause: only the request that removed the token waited. The fix: the 404 waits as long, since the server cannot tell whose the token was. The cost is
that a mistyped id takes 3 s to be refused.

The test is in `tests/service/api/test_revoking.py`.

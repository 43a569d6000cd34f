# With one server down, `token revoke` and `delete` report success when they did nothing

Kind: wrong answer. Status: fixed.

Found in tests of clients. An id that lacked a digit was "Revoked", and the token still worked.

The cause: after any failed attempt, the client took a 404 for an earlier attempt's success. The fix: it does so only for a thing that it saw to exist
before it began. Asking whether the failed attempt had connected would still have passed a wrong id after a timeout. It costs a read for each removal.

The test is in `tests/service/api/test_once.py`.

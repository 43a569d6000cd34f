# The first admin and worker tokens are not listed, and cannot be revoked

Kind: security. Status: fixed.

Found in tests of the operator's tools. Revoking the token of `client.env` said that there was no such token.

The cause: they were accepted from the configuration, with no look at the store. The fix: they are listed, and revoking one writes `v/ID`, which each
look reads. The last admin token cannot be revoked. The costs: their requests read the store as others' do, a worker cannot connect to a server that
has had no majority for 3 s, revoking one needs a store that is not full, and servers of earlier releases still accept them.

The test is in `tests/service/api/test_revoking.py`.

# One `token create` whose reply is lost leaves two valid tokens

Kind: broken promise. Status: fixed.

Found in tests of clients. A proxy lost the first reply, and the list then had two admin tokens.

The cause: the client repeated a request that was not safe to repeat. The fix: it sends a key, and a repeat gets the same token, as
[requests-once.md](../requests-once.md) says. It costs a record of about 200 bytes for each token, which stays.

The test is in `tests/service/api/test_once.py`.

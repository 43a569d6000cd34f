# Valid tokens are written to the node's log

Kind: security. Status: fixed.

Found in tests of clients. One came in a header that ended in CR, which aiohttp's exception quotes. The other was given to `token revoke` in
place of its id, and so was in the path.

The fix: a malformed request is logged by its kind alone, and the formatter blanks whatever has a token's form. Such requests, and an unknown
`Expect`, also get JSON like other errors. It has no cost worth noting.

The test is in `tests/service/api/test_exhaustion.py`.

# A campaign sent as a gzip file that is cut short is accepted, without its last fields

Kind: wrong answer. Status: fixed.

Found in tests of assumptions about libraries. Of 40 bodies that lacked their last 1 to 40 bytes, 16 made a campaign, and 6 of those had no
`max_cost`.

The cause: aiohttp checks that a stream has ended only for `deflate`. The fix: `Decoder` in `service/api/codings.py` decodes bodies, and refuses one
that does not end whole. Any coding but gzip and zlib's deflate gets 415, where an unknown one was ignored.

The test is in `tests/service/api/test_once.py`.

# The reading of an upload has no limit on memory or time, and outlives its caller

Kind: security. Status: fixed.

Found in tests of clients. Three small files each took gigabytes or minutes. Those parsers were mended, but the next such file would have done
the same.

The fix: each call in a child has limits (`service/system/limits.py`), and passing one is a 422. The child of a submission, a study or an export ends
when its caller leaves, and a stuck child is replaced. A study whose caller has left is not kept.

The test is in `tests/service/api/test_exhaustion.py`. `test_fuzzed_uploads.py` damages files of five kinds under small limits.

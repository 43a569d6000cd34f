# The API refuses base64 with line breaks

Kind: broken promise. Status: fixed.

Found in tests of clients. The `base64` command writes them.

Cause: The decoder takes only one line. Fix: Line breaks in `file` are dropped first.

The test is in `tests/service/api/test_fuzzed_uploads.py`. No cost.

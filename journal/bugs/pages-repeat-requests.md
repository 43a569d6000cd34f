# One click on a page can make two tokens, or cancel twice

Kind: broken promise. Status: fixed.

Found in tests of the fixes to requests. A proxy lost the reply to the pages' request for a token. Chromium sent it again by itself, showed one
secret, and left two valid tokens.

The cause: the commands had been given an `Idempotency-Key` for every change, but the pages sent one only with a submission. The fix: `call` in
`api.js` gives each POST one. Pressing a button again is a new request. The cost is a receipt for each.

The test is `tests/service/web/test_repeats.py`.

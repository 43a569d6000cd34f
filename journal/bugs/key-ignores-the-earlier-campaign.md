# An Idempotency-Key that is sent again with another `from` is accepted, and changes the first campaign

Kind: wrong answer. Status: fixed.

Tests of the core under faults found it by reading, and showed it on a real node with no fault. One file
and one key were submitted `from` campaign A, and then `from` campaign B. The second got 200 and the first
campaign, which reuses A and not B. That campaign's `proposals` then also listed B's names, for wirings that it
does not hold. A key with another file gets 409.

The cause: `_digest` in `service/campaigns.py` covers the file but not `from`, and `submit` in
`service/api/campaign_routes.py` copies the names of whichever campaign the repeat names.

The fix: the campaign's creation also writes a receipt that names its `from` (see [requests-once.md](../requests-once.md)), and a repeat with another
gets 409. Adding `from` to the digest would have refused a true repeat across an upgrade. Campaigns of earlier releases have no receipt, so only their file is compared.

The test is in `tests/service/api/test_lists_and_keys.py`.

# `POST …/archive` dropped the results for a position that this cluster never gave out

Kind: loss. Status: fixed.

Found in tests of the operator's tools. With a position from a second restore of one backup, the caller's copy lacked 289 of
491.

Cause: Any position beyond the last result passed.

Fix: One beyond the store's own revision gets 409.

Test: `tests/service/core/test_campaigns.py`.

Cost: A program that sent a huge number in place of its last position is refused.

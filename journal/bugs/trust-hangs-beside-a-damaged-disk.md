# `cluster trust` hangs beside a damaged disk and a running member

Kind: hang. Status: fixed. It was never released.

Found in tests of [the refusal to fetch over a damaged disk](damaged-node-fetches-over-the-only-copy.md), on real nodes. n1 was dead, and n2 had rebooted with a garbled log or a cut store. n3 was behind, but had only been restarted.
`trust` was accepted, and had printed nothing after 40 s. It would have waited for the 10 minutes that the word lasts. Nothing was lost.

Cause: The refusal was skipped while any member ran. n3 then stopped for the comparison, and both nodes declined to go on.

Fix: Beside running members too, `trust` is refused for a log that is cut, and for a stopped node whose commits, or whose last write on a damaged disk, lie beyond all their logs.

Cost: None.

Test: `test_a_trust_that_would_only_wait_is_refused_beside_a_running_member_too` in `tests/service/node/test_kept_copies.py`.

# Two stores that cannot be opened can wait for `trust`

Kind: wait, beyond the fault model. Status: open.

Seen once in 19 runs of `test_two_members_that_cannot_open_their_stores_are_mended_from_the_third`, on a busy machine. Nothing was lost.

One node was marked as damaged before the other. It then waited for two working stores, as [an emptied node now must](late-witness-fetches-the-damage.md), since the second still counted as whole.
The second was paused for it to fetch, started once every 20 s, failed, and was never marked as damaged in the two minutes that the test waits. The first one's status names `cluster trust`.

The likely cause, read from the logs and not proved, is that the pause keeps the second from being judged by its failures. No fix was tried.
A node whose member has failed to open its store should not count towards `whole_ones_can_elect`. There is no test that always fails yet: it needs the second node to be slowed.

# Two stores that cannot be opened can wait for `trust`

Kind: wait, beyond the fault model. Status: open.

Seen in two of three runs of the suite, and in none of 16 runs apart from it, of `test_two_members_that_cannot_open_their_stores_are_mended_from_the_third`. Nothing was lost.

One node was marked as damaged before the other. It then waited for two working stores, as [an emptied node now must](late-witness-fetches-the-damage.md), since the second still counted as whole.
The second was paused for it to fetch, started once every 20 s, failed, and was never marked as damaged in the two minutes that the test waits. The first one's status names `cluster trust`.

The likely cause, read from the logs and not proved, is that the pause keeps the second from being judged by its failures. No fix was tried.
A node whose member has failed to open its store should not count towards `whole_ones_can_elect`. That needs the recovery model's check, since it lets an emptied node copy one store sooner.
The test is unchanged, but may now time out without failing the suite. A strict one needs the second node to be slowed.

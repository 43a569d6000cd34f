# Two stores that could not be opened waited for `trust`

Kind: wait, beyond the fault model. Status: fixed.

Seen in two of three runs of the suite, and in none of 16 runs apart from it, of `test_two_members_that_cannot_open_their_stores_are_mended_from_the_third`. Nothing was lost.

Cause: One node was marked as damaged before the other. It then waited for two working stores, as [an emptied node now must](late-witness-fetches-the-damage.md), since the second still counted as whole.
All members stay stopped while a node is to fetch, and a stopped one is not judged by its failures. So the second started once every 20 s, failed, and was never marked.

Fix: While a node waits for two stores, a member that keeps ending is mended as it would be otherwise. It first gets a new log and keeps its own store, and is marked as damaged only if it fails again and reading its store shows damage.

Our first idea was not to count a failing member as whole. That lets the emptied node copy one store at once, beside a witness that may only have a busy port, which is the loss that the wait closed.
Our first fix marked it on its failures alone, and a second reading showed that this was the same loss, one round later: two sound members that keep being killed, beside one changed key. Damage that reading does not show still waits for an operator.

## Sound stores were marked as damaged

The reader changed one key on one node, and killed the others' members at each start. Each row is a few runs on real nodes.

| A member that ends again is marked | Result |
| --- | --- |
| Always | Both sound nodes copied the changed key, and a saved write was lost in 2 runs of 2. In 0.7.0 this needed both to be marked at the same moment. |
| Always, unless a node waits for two stores | No loss in 4, but a sound node stayed out. |
| Without a majority, only if reading shows damage | All served in 4 of 6. In the other two a majority formed as the killing ended, and the last node was marked beside it. Its peers were then one against one, so it stayed out. |
| **And with a majority, not if it was killed and reads whole** | Chosen. All served in 5 of 5. |

With a majority, a member that ends by itself is still marked, since two stores then check each other. A busy port can so cause [that wait](changed-key-during-a-reboot-never-mends.md), but no loss.

We first took the third row for a failed mend. The rig's values have no checksum, so every store in the nodes' tests reads as damaged.
`test_killed_members.py` seals them. The test of two damaged stores does not, and so does not show that reading finds their damage.

Test: `test_a_member_that_keeps_ending_is_mended_while_another_waits_for_its_store` has the rule. The test above has a second case, in which the first node has no store from the start.

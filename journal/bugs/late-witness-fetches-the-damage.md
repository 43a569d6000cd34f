# A node that was last after an outage fetched a changed key that its log had whole

Kind: loss. Status: fixed, but for a damaged store that the operator trusts.

Found by work that forced each order of starts in a test that had left the order to chance. The nodes were real, and one was made slow by a patch.
All three lost power. One store was gone, and a key had changed on the node with the newest log. The third node, the witness, had that write only in its log.
The other two saw the witness, and formed a majority before it took a step. Then all three held the changed key, and none said so. It takes two bad disks of three, which is more than is promised.

Cause: A node kept its own store and applied the log to it only while there was no majority. Beside one, it fetched what its store lacked, even from one store and that store's unchecked copy. The three then confirmed each other.

Fix: It also keeps its own store beside a majority, unless two running peers hold unmarked stores. The copy is then disputed and given up, as in the other orders.
A first try went by the node's last survey. That ends at the first confirmation, and so may lack the marked peer. The node now asks again.

It still fetched from such peers if their log did not reach back to its store, if that was of an earlier era, or if its disk had no room for a copy of it.
A check showed the first and the last on real nodes, with a patch that shortens the log or denies the room: the witness lost the key.

Second fix: Before it takes anything that no second store vouches for, the node applies its own log's committed entries to its draft. It then holds them as its own values, and keeps them in a tie.

Third fix: A log notes a commit only with a later entry. So the writes of the last half second before the outage did not count, if the node also cannot keep its store.
Applying those too was rejected: a later leader may have given their revisions to other writes, and the node would hold a false entry against two sound stores. It now applies those that the peer's log has as committed, at the same term and position.

Fourth fix: That showed nothing once the peer had purged its log. When a marked store first serves, its node now notes in the mark each term's last committed entry, from its snapshot on.
The mark stays until the witness has confirmed the copy. The witness applies its entries of such a term up to that position, since one leader wrote both logs.
A first version noted the whole log as it was copied, and [made a witness keep a false entry](copy-vouches-for-a-replaced-write.md).

Two other cures were rejected, by argument alone:

- Taking a write as committed if the peer has nearly the same entry at that revision. Two partitions' takeovers can differ only in their keys, so that would go wrong with no damage at all, far more often than it helped.
- Staying out whenever the peer's entry differs. An overwritten last write is ordinary, and the node would never return.

Fifth fix: All four mended the witness after the copy had been made. Now no copy is made: in an outage an emptied node waits until the nodes with whole stores have formed their majority, and then fetches from two.
A review's patch made exceptions for a witness whose disk is full, whose member fails, or whose store is a copy. Each left the loss open with one more fault, so there are none, and such a cluster waits for `trust`.
Eleven cases of the tests had forced the old order. Nine now reach the same state by `trust` with all nodes in sight, which begins no era, and assert what they did before. Two of the rule itself now assert the wait, and the fetch that follows it.

After that word it is one of the [ways to lose a result](../../docs/guarantees.md#every-way-to-lose-a-result): after a purge nothing shows whether the last writes were committed, if the copy first served after a snapshot of a later term, or if the witness itself is the only copy.

Cost: Such a node copies its store, and applies the entries that it would have fetched. A silent peer can delay a fetch by 2 s. One that applies its own log reads its store once more, and a stretch of the peer's log. None of this was measured. The mark and a peer's list of its store gain two numbers for each term, and a marked node reads its log once more before it serves.

Test: `test_entries_that_the_witness_has_only_in_its_log` in `tests/service/node/test_unchecked_fetches.py`.
`test_a_late_witness_that_cannot_keep_its_store_keeps_the_key`, in the same file, has the second to fourth fixes, with a patch that stands in for the purge.
`test_an_emptied_node_waits_for_the_witness` has the fifth. The tests after it have an expected failure for what `trust` allows, the limits of what a mark shows, and the earlier era.

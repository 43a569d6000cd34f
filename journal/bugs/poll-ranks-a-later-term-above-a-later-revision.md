# A read could be stale just after an election

Kind: wrong answer. Status: fixed.

Found by reading, before any release had [quorum reads](../quorum-reads.md). No run has shown it.

Cause: A poll ranked the marks by term, and then by revision. But etcd's status reads the revision first and the term afterwards, with no lock. If that thread is held up while
its member applies writes and a new leader's first entry, the mark has a new term and an old revision. It outranked another node's mark that covered those writes, and the read lacked them.

Fix: if a mark of lower rank has a higher revision, the read goes through Raft's log.

Test: `test_a_poll_does_not_take_an_old_revision_for_newest_because_of_its_term` in `tests/store/test_marks.py`.

# On a slow database, many readers stopped a server

Kind: a hang. Status: fixed.

Found by a model acting as a tester of 0.8.0. With syncs of 3 s and 48 readers, 0 of 654 statuses were answered, and the server cut its own connection 15 times.

**Cause.** A step that is cut off doubles the limit, but the slowest step was forgotten by 2% at every step. A full batch has 34 quick steps before its barrier, and 2 × 0.98³⁴ is 1.006.

**Fix.** It is forgotten only after a batch has been answered, and the search for a primary starts from the connection's limit. A batch also goes on beyond 32 calls for as long as the last barrier took, since 32 calls in 3 s would let the queue grow without end.

**Test.** `test_a_slow_barrier_is_waited_for_however_many_quick_reads_share_it` in `tests/store/test_postgres.py`, and the slow disk in `tests/faults/postgres_hosts.py`.

**Cost.** After one slow step, a silent primary is left later for some more batches than before.

## What the record with real workers showed

With syncs of 3 s on the primary, nothing was saved for the first 33 s. A connection that had just passed a slow barrier began again with its old limit, and was cut a second time. It now takes that barrier's time over, and the gap was 12 s.
The first version of that record also stalled, for another reason. Its campaigns of 40 evaluations had all but ended, and its clients give up after 15 s, while a call then takes up to 12 s and a submission several calls. Two of its teams now keep an endless campaign. So a client with so little patience cannot submit on such a disk.

# A PostgreSQL primary on an old disk served, and a standby that had diverged counted as a copy

Kind: lost data. Status: fixed, but for [one case of two failures](../what-counts-as-a-standby.md#what-is-left), whose test is expected to fail.

Found by a model acting as a tester of 0.8.0. The primary came back on a snapshot from within the same 16 MB segment of its log. With both standbys sound, it served 0 of 95 saved results, took a revoked token, and acknowledged 20 results that no failover kept.
With only a standby that had diverged from a promoted one, 2 of 242 requests were answered.

**Cause.** The barrier counted any synchronous standby whose `flush_lsn` had passed it. A standby reports the end of its own history as flushed when it connects, and PostgreSQL believes it.

**Fix.** A standby counts only if it was sent the position and has replayed something since it connected. Nothing is written while a standby is ahead, and a restarted primary is held against the other hosts. [The design](../what-counts-as-a-standby.md) has the options.

**Tests.** `test_a_primary_on_an_old_disk_gives_no_answer` and the six after it in `tests/store/test_postgres.py`, and the old disk in `tests/faults/postgres_hosts.py`.

**Cost.** A new server waits while replay is paused on all standbys, and `pg_receivewal` is no longer a copy. After a restart of the primary, a listed host that is silent delays the first answer by 5 s.

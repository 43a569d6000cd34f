# A long dump or a stalled backup slowed every call, without bound

Kind: a broken promise. Status: fixed.

Suspected by a model acting as a tester of 0.8.0, which saw `head` grow from 8 to 664 kB in five minutes.

**Cause.** An old snapshot keeps every later version of a row. Each call scanned all versions of `head`, each barrier those of its own row, and each guard or read of a key such as a partition's head all versions of that key, the live one last.

**Fix.** Both tables are indexed by revision, newest first, and a range is read by stepping from each key to the next one's newest row. The barrier has no table.

Processor time of the primary, in ms, with one standby on a busy machine, in one run. Twelve writers each make a guarded commit and read the twelve keys that they guard.

| | 0.8.0 | Stepping | Stepping, with generic plans |
| --- | --- | --- | --- |
| A commit of 20 kB and a read | 1.10 | 1.73 | 0.95 |
| A small commit and a read, after 15,000 commits under a snapshot | 3.10 | 1.35 | 0.73 |
| A read of 100 values of 20 kB | 4.1 | 4.1 | 3.8 |
| A read of 1,000 small values | 1.3 | 7.5 | 5.6 |

At first PostgreSQL planned the recursive query anew for each call. Ending old snapshots was no option, since they are the administrator's dumps.

Our first index on `head` was by the revision itself. Each commit then took a new row, and on a full tablespace all 556 deletions failed, since `head` could not grow. Its key is now a 256th of the revision, so that nearly all updates stay in place.

**Tests.** `test_a_long_snapshot_makes_no_call_read_more` in `tests/store/test_postgres.py` counts the blocks that are read, and the one before it holds the size of `head`.

**Cost.** A read takes 4 µs more for each key. The dead rows still take space until the snapshot ends, and a range passes over keys that were deleted since it began.

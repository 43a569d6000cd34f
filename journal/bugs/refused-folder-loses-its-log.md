# `run` deleted a damaged SQLite log that could hold the only copy of saved results

Kind: loss. Status: fixed.

Found in testing. A run of 0.4.0 was killed, with its last 148 commits only in `store.sqlite-wal`. One bit was flipped in the log's header, or in its first frame.
`run --from` refused the folder as damaged, which is right. But it also deleted the log of 4 MB, in a folder that it should only read. `run --out` on such a folder did the same.
What was lost is the chance to mend the log by hand, or to rescue its sound frames.

Cause: SQLite takes a log with no valid commit for an empty one, and deletes it on closing, even if the store was opened to read. It also deletes the log of an empty database.
`run --out` checked the store as a writer, so it dropped a log that was damaged anywhere.

Fix: A reader opens a temporary copy of a store that has a log. A run checks its folder as a reader, and writes or clears nothing until every check has passed.
A folder with a log and no database is refused.

Wrong guesses: That the checks need no lock. The server of a killed run may still be closing the store, so the copy waits a second for it, as a writer does.

Test: `tests/store/test_sqlite_damaged_log.py`.

Cost: Resuming a killed run needs room for a copy of its store in the temporary folder. A refused folder that had no `.lock` may gain that empty file.

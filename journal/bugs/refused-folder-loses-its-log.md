# `run` deletes a damaged SQLite log that may hold the only copy of saved results

Kind: loss. Status: open.

Found by the last tester. A run of 0.4.0 was killed, with its last 148 commits only in `store.sqlite-wal`. One bit was flipped in the log's header, or in its first frame.
`run --from` refused the folder as damaged, which is right. But it also deleted the log of 4 MB, in a folder that it should only read. `run --out` on such a folder does the same.

The damage is not hidden: the mark stays, so each later `run` or `--from` refuses the folder with the same message. No command can read such a log either.
What is lost is the chance to mend the log by hand, or to rescue its sound frames. A sound log is left alone by `--from`.

This version [copies each commit to the database](run-resumes-without-saved-results.md) before it returns. So the log is the only copy chiefly in the interrupted runs of earlier releases.

Cause: SQLite takes a log with no valid commit for an empty one, and deletes it on closing, even if the store was opened to read. No fix was tried. One would be to check a copy of the files.

Test: `tests/store/test_sqlite_damaged_log.py`, expected to fail.

Until then, copy the folder of an interrupted run of an earlier release before you use it.

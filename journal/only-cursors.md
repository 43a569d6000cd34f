# Only cursors resume a read

**The problem.** A reader could resume from a bare position or from a cursor, which adds a digest of the results up to there. A bare number does not say which history it came from.
0.7.0 guessed that from the store's jumps, and three open bugs were left: [two histories could share positions](bugs/two-eras-share-positions.md), which skipped results unseen,
and sound positions were refused [after a restore](bugs/kept-position-is-refused.md) or [after a lone node had grown](bugs/grown-node-refuses-its-positions.md).

| Option | Wrong answers | False refusals | Cost |
| --- | --- | --- | --- |
| Judge a position by the jumps, as in 0.7.0 | Where a clock repeats | Two kinds | Each era's record, the ledger and every server's settings carried who had been alone when |
| Random jumps | One in a million | The same | Positions pass 2^53 after some 8,000 reboots |
| Refuse positions after any jump | None | On every lone node that was ever rebooted | Programs break at a moment that nobody chose |
| Refuse every bare position but 0 | None | None: a cursor is taken exactly if the log begins with its results | Programs change one field, once |

The last was chosen. Every front, status and line of results has had its `cursor` since 0.6.0, and the commands, pages and client already sent it.
The rule covers `after`, `upto` and the `upto` of an archive, over HTTP and on files, so that there is one rule to learn.

**What went.** The servers' `doubted_to` and jumps, the nodes' notes of lone jumps, and the checks for positions in the future, since a cursor from the future names other results.
Eras' records of 0.7.0 still have their `lone` field read, because their checksums cover it.

**What stayed.** Positions still jump after a restore. Backups are compared by them, and a position in a user's notes should not name two results.

**What was lost.** `upto` can no longer name a moment between two results. The front at the result before it is the same.
A program that noted only a position reads once from the start to find its cursor.

The fault harnesses and the simulation had sent bare positions in many of their reads. They now send the cursor of the same prefix, and a bare one only to see it refused.

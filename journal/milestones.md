# Reads of the past begin at milestones

A past front, a stream from an old cursor, the check of an old `after`, and the first contenders each read the whole log. At a million results a past front took 15 s, for each of its readers, and the contenders 47 s.
A relay gave up on such a read after 5 s, and began it again itself.

| Option | |
| --- | --- |
| Keep the row of every result that was ever on a front | Small, but the members' lines are in thousands of batches, so most of the log is read anyway. Not built. |
| Keep every checkpoint | They are blobs, which a sweep deletes unless one of three records names them. They also hold the marked results and the contenders, which the past does not need. Not built. |
| **With each checkpoint, store where the lanes were, and the fronts** | Chosen. A read begins at most 50,000 results before its place. |

- The cursor that the caller names is the proof that nothing is missing, so the reading stops there. If it is not borne out, the whole log is read, which tells a wrong cursor from a damaged log.
- Contenders are now weighed before each checkpoint. That is the same work that the campaign's end used to do at once.
- A campaign of 100,000 would keep two milestones, a twentieth of its size, to save a second. So a log of under 150,000 results drops them when it is put away.
- Relays ask for `102 Processing` on reads too, and wait up to a minute for a past front or the contenders. At first they waited without limit for any read, and a test showed that a handler which hangs sends them too.

The first version guarded a milestone's writes only by the breeder's fence. The simulation found at once that a late repeat could overwrite a later milestone of the same position. They now have the guards of the summary's draft, which never hold twice.

On three nodes with invented scores, at 953,000 results of which 143,000 were screens, on a machine that other work kept full. These are single runs, and the earlier figures are from another day.

| Seconds | Before | Now | Target |
| --- | --- | --- | --- |
| A past front of 7 to 16 MB, at four places | 15 | 0.1, 1.0, 1.0 and 1.6 | 1 |
| The slowest of twenty readers of one | 18 at a quarter of the size | 5.2, mostly in compressing each one's answer | |
| The first contenders, 29 MB | 47 | 4.3 | 2 |
| The first pick | | 18, and then 1.1 | |

What is left of the contenders is decoding all 24,000 again to rebuild their table, which the checkpoint does not hold. The first pick was not profiled.

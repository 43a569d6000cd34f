# A takeover that does not grow with the log: a design, not built

## The problem

A new breeder [reads the whole log](taking-over-a-search.md), which took 63 s and 2.6 GB for a million results. The aim is 5 s and 1 GB. A campaign whose breeders keep dying sooner than that cannot end.

The race has since moved to a planner, which hears the same pages in another process. Over team 03's log, on a busy machine, the breeder takes about 40 µs to hear a result and the planner 55 to 89. So the planner sets the time: 6 to 9 s for 100,000, and ten times that for a million. The whole takeover was not timed again.

**The roofline.** Five seconds leave 5 µs for each result, which is less than decoding its JSON takes (10 µs). So nothing may be done in Python for each result, and a faster replay cannot be enough.

## What is kept for each result

| Who | What | As a column |
| --- | --- | --- |
| The breeder and the explorer | Sets of keys by stage, and the key of each design | 16 bytes of key, and 8 of the genome's mark |
| The proposer | Every design, so as not to repeat it | The same marks, which copies already use |
| The re-checks | A task for each key | Only where in the log its line is |
| The verdict | Each screen's scores and family, in order | 26 bytes |
| The planner | A row of scores and traits | Already an array |

Whole results are needed only for the front, the niches' members and what is being re-checked. Those are thousands, whatever the log's length.

## The design

1. **Keep those columns in arrays,** with sorted keys in place of sets. That alone should bring a million under 1 GB.
2. **Store them in segments** of 32,768 results, each named by the digest of the log's prefix, as cursors are. A segment never changes, so a breeder writes only the new one. The bookmark lists them, and holds the surrogate's lesson, the members and the marks of the lanes.
3. **A successor loads the segments, and hears the log from those marks.** It fetches a line by its place when the planner names an old key. It writes segments while it catches up, so that breeders which keep dying still advance.
4. A segment that fails its checksum, or is of another release, is made again from its part of the log. `audit` makes each again and compares it.

The price is about 100 bytes more in the store for each result while a campaign runs, beside about 240 today, and a stored format that follows the planner's traits.

## Why not now

The breeder's columns alone gain nothing while the planner reads the whole log, and the planner's tables were being rewritten. The first step changes the explorer, the re-checks and the verdict together.
Meanwhile a successor divides at its first proposal, and its learner is taught the front as well as the latest examples.

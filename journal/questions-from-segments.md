# A question on a million results

## The problem

The first question on a campaign of a million took over 100 s, where the target is 15. Its server decoded every result in three child processes, at 80 to 140 µs each. It then held 540 MB of tables, and pickled them on its event loop for every round.

**The roofline.** Fifteen seconds on three cores leave 45 µs for each result, so a quicker reading cannot be enough. The search's planner has made the same tables already, and stores them in [segments](checkpoints-of-a-search.md).

## Options

| Option | Verdict |
| --- | --- |
| More child processes | It takes six cores of a node for 15 s. Not built. |
| Leave out the bounds that the front beats | A filter or another GPU price can make any of them a challenger. Not built. |
| Keep only the planner's part of each segment | It saves 73 of 164 bytes a result, but must write them all again. Not built. |
| **A long log keeps its segments until it is archived** | Chosen. The server holds them packed, and a child unpacks them. |

A log of under 150,000 results still drops them, as it does its milestones.

Settling then showed two more waits, both in looking each challenger's result up. Each searched 50 MB of kept lines for its key, on the event loop, and the server lost its partition meanwhile. Each also read a shard of 250 kB.
Keys are now compared only with the beginnings of lines, users' own results come first, and the last 64 shards are kept.

## Figures

A million invented results on one node of a busy machine. The answers were the same. These are single runs.

| Seconds | Before | After |
| --- | --- | --- |
| The first standing of a question | 58.6 | 7.2, and 9.4 while the log was being put away |
| The next | 5.1 | 5.6 |

## What it costs

Such a campaign takes two thirds more room in the store. Its `audit` also makes its segments again. An extension begins at the segments, so it starts in seconds and not a minute, but its proposer hears only each family's front and the last 4,096 results, as after any takeover. What that costs a front was not measured.

## What stands in the way

A round takes 5 to 6 s, of which unpacking is about 2 and the plan 3. A question far from the campaign's own needed about 50 rounds and 7,800 scores, and took 7 minutes before the look-ups were mended. It was not timed again.
So **only the standing meets 15 s.** A child that kept its tables between rounds would save a third. The rest needs fewer rounds, or a plan that does not go through a million bounds each time.

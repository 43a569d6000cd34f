# Where a search's evaluations spend their time

## The problem

Bounds, screens and dropped proposals take 34,000 to 44,000 core-seconds of the whole job. We replayed 100 to 200 saved wirings of each team's whole search, five of a team in turn in one process,
as an evaluator meets them. The machine was a shared Xeon. Times are ms a wiring, **summed over the ten teams**, so 1 ms is 100 core-seconds of the job. Dropped proposals are not among them.

| Of 212 ms | Kernels that route or fail | The rest |
| --- | --- | --- |
| Building, pricing, checks of paths, the key and the result | | 46 |
| Merging the network, distances and symmetries | | 11 |
| Packed jobs | 27 | 9 |
| Scattered jobs, and samples | 45 | 7 |
| The likely leaves' failures | 8 | 7 |
| Drained jobs | 7 | 2 |
| The other leaves | 18 | 5 |
| Switches without GPUs | 8 | 9 |

The 15% that end as exact screens take 26%. A screen repeats none of its bound's routing, only the one to three likely failures.
Kernels are 65% of the time, the interpreter 20%, numpy and the C library 5% each, and the system 2%. The largest function has 7%, and no 40 of its instructions have over a tenth of that.
The largest single load is team 10's scattered all-to-all, at 8 ms. [The roofline](bounds-first.md#where-it-stands) of an ordinary wiring is about 3.5 ms, against 11 to 20 here.

Huge pages for the heap cut page faults from 103,000 to 30,000, and the time by 0.8%, with both sides on one core at once. That agrees with [an earlier trial](evaluators-time.md).

## The longest screens

One search of team 10 took 21 s for its last 0.5%. We guessed at dense textbook builds, but against a late front all of teams 09 and 10 take 53 and 44 core-seconds, and none over 5.2.
Eight of the front's last 25 members were instead siblings with three tiers and planes that do not divide evenly. Each takes 6 or 7 core-seconds. One spends 2.1 s on leaves, 0.8 s on growth factors and 3 s on
switches without GPUs. Their factors reach 12, where no pace really rises by over 9%, so all 806 kinds are simulated. That took eight rounds of 0.2 to 0.7 s, each of which finds the same detours again.

## What was changed

Old and new shared one core at the same moment, with both changes in the new one. These are single runs on a busy machine, and were not repeated on an idle one.

| | Before | After |
| --- | --- | --- |
| 1,200 saved wirings of the ten teams: user and system time, s | 30.0 and 0.69 | 29.8 and 0.18 |
| Their page faults | 146,000 | 28,000 |
| The process's MB at the end, and its peak, with the samples | 490, 548 | 525, 564 |
| Two of those long screens, twice each, core-seconds | 10.0, 9.2, 10.9, 7.9 | 8.3, 8.4, 9.9, 7.2 |
| A shorter one, in which only one job has suspects | 2.8, 2.4 | 2.9, 2.2 |

1. **A trim keeps the workspace, and collects garbage only if it left much more than before.** With ten campaigns an evaluator is always over 400 MB. So each 60 MB of growth, and the end of each piece's site,
   cost a collection of 13 ms that found nothing, a trim of 4 ms, and 3,600 page faults. The workspace itself was most of the next 60 MB. The first three rows are put down to this, though it was not timed apart:
   about 2% of the time, for up to 48 MB more held between tasks. What it saves on pieces was not timed.
2. **All jobs' suspects are simulated in the same rounds.** A screen then has as many large rounds as its longest job, and they share their detours. That is about a tenth of those long screens.
   Their critical path in a pool was not timed. On 200 front members of four teams, every job's worst switch and its step kept their bits.

## What is left

| Idea | Why it was not built |
| --- | --- |
| Leave out suspects that could add under 0.1% to a step | Several of the long rounds decide less than that. But the worst failure would no longer be exact. |
| A growth factor that knows how little traffic a nearly stranded path has | It would rule out most of those 806. It needs a new proof. |
| Bounds without the scattered jobs | Up to a quarter of the time, but a bound promises that step. |
| One set-up for all of a machine's evaluators | Up to 2 core-seconds each. It is flat, and its structs hold addresses, so they cannot be shared as they are. |

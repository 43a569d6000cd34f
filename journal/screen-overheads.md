# The screen's overheads, and the last of its memory

**Problem.** In the whole job on 1,000 cores, five teams' screens took over 100 ms. The ZCubes of teams 09 and 10
peaked at 800 and 668 MB, and 131,072 GPUs took 13 times as long as 16,384. No kernel had over 15% of the time
any more ([screen-on-ten-teams.md](screen-on-ten-teams.md)), and no score could change by a bit. That left the work
around the arithmetic.

## What changed

The steps were not timed one by one on record, so only their sum has a figure.

| Cause | Change | Commit |
| --- | --- | --- |
| A phase crossed between Python and kernels seven times, with a hundred arrays, at about a microsecond each | Tables stay in the kernels' own form behind one reference (`held.py`), and one call routes a phase | `c6f1d9b` |
| Every failure counted references to all of those arrays | Kernels strip the counts from their arguments | `c6f1d9b`, `d6f1083` |
| A failure was written into every leaf's distances and out again | Only into the rows that are read | `80f654c` |
| The same ports were paired again and again | A cache, by speeds and distances | `80f654c` |
| Many failures give equal phase times | Equal cases share one step | `80f654c` |
| A re-check finished every failure of a lone stage | Only those that can be among its suspects | `80f654c` |
| Textbook builds were keyed to name a wiring's family | Only if their counts of links and speeds match | `80f654c` |
| The catalogue was rebuilt for each wiring, and reach was checked in full | It is kept, and one component that serves every server settles reach | `5e52e52` |
| Divisions in servers' peaks, and a key for each pair of classes | Divide only at a busier port. The key is linear, so a busy source sums its rows once. | `c8ac397`, `9ee2865` |
| The check for deadlock was an eighth of a screen at 131,072 GPUs | Sets of leaves are joined by whole rows | `9cf952a` |

For memory:

| Cause | Change |
| --- | --- |
| A scattered all-to-all took 28 bytes a demand while it was added up | Rows share their kinds meanwhile (`ledger.py`) |
| A long ring's detours, for a whole batch of failures | Found for as many failures as there is room for |
| Each screened job kept traffic that it no longer needed | Dropped |
| The C library kept freed blocks | They are handed back around the largest wirings (`memory.py`) |
| An evaluator holds the plans of all the campaigns that it has met | A wiring of over 5,500 switches, with few GPUs to each, evicts the others (`2f3ce50`) |

[screen-memory.md](screen-memory.md) had expected that only routing in blocks would mend the ZCubes, and had
ruled out finding detours a few failures at a time, since it can change the counted work. The second is now
done, but only past two million rows. It may move which such wiring is put off, and never a score. In 2,094 real
screens and all of `replay`, the same wirings were dropped for the same reasons.

## What it gave

`python -m benchmarks.replay`, on 0.2.0 and on `3e94558` alternately, on one core of an oversubscribed machine:

| Team | Before, ms a result | After | Peak MB in the last run, before | After |
| --- | --- | --- | --- | --- |
| 01 | 24-30 | 20-28 | 214 | 218 |
| 02 | 40-60 | 30-40 | 247 | 249 |
| 03 | 36-51 | 30-43 | 237 | 250 |
| 04 | 45-61 | 32-48 | 241 | 238 |
| 05 | 45-61 | 25-36 | 232 | 230 |
| 06 | 71-90 | 45-65 | 266 | 256 |
| 07 | 37-44 | 28-34 | 318 | 271 |
| 08 | 52-59 | 40-48 | 243 | 248 |
| 09 | 81-114 | 64-85 | 390 | 369 |
| 10 | 94-125 | 73-80 | 595 | 445 |
| In all, s | 194, 202, 225 | 135, 159, 168 | | |

The pairs' ratios are 1.44, 1.27 and 1.34. Searches of teams 09 and 10 now peak at 598 and 558 MB.

It cost two things. Compiling on one core rose from 72 to 104 core-seconds, in one run each. And uncounted
references are safe only by a rule that no compiler checks: none may be returned or held.
[keeping-the-bits.md](keeping-the-bits.md) checks that.

## Measuring memory

`memory` watches a real evaluator, but seldom meets the largest wirings. `peaks` meets only those. Its first version
warmed the evaluator with a screen for each team, and found at most 486 MB, within the target. A real evaluator also
holds each team's plans for re-checks. With those, it found 502 and 509 MB, so the target is
missed on that one wiring.

## What is left

- **Long tasks.** The ZCubes of three and four ports take 66 to 422 core-seconds. Three evaluators are 2.2 to 2.9 times as fast as one.
- **131,072 GPUs.** Without textbook builds the ratio is 12.0, and with them 38 over the first 337 results. In a multi-plane fabric
  of 57,344 switches, 24 s, most of its time, went to the bound on spines' failures. In a sample of 20 later
  results, routing the healthy phases came first (11 s), then failures (3 s) and that bound (2 s). We saw no small change that keeps the bits.

# One learner for a divided search

## The problem

One search should take 10,000 results a second, and stopped at 2,500. It had [16 copies](proposing-on-workers.md), and each trained its own surrogate on every screen and a sixteenth of the bounds.
Training was 11 of a copy's 29 s, and grew with the root of the number of copies. On 1,000 cores, proposing took 4,600 core-seconds for ten campaigns.

**The roofline.** A result needs 1.25 proposals, and a proposal about nine candidates. At 1.5 ms a result, 10,000 a second take 15 cores. Training takes 150,000 operations an example, or about 2 µs, so one core can replay 20 examples for each result.
The breeder has 100 µs for each.

## Options

| Option | Verdict |
| --- | --- |
| 64 copies that each train an eighth as much | It reaches 11,000 a second in a replay, with 64 poor surrogates. Not tried on fronts. |
| Averaging the copies' weights | Each round of averaging advances about as far as one copy does: some 600 steps in all, against 20,000. Not built. |
| One archive and one choice, with only moves and features on workers | The best for quality. But filing a result and choosing moves take over 200 µs, which stops at 5,000 a second. Not built. |
| Training in the breeder | It has no time for it. |
| **One more process on a worker, which hears every ending and sends its weights** | Built |

A *lesson* is the weights in half precision, the scales and the thinned front: about 70 kB. It goes out after each tenth more examples, or 4,000. The last one also starts a lost learner's successor. No promise rests on it.

What every copy must hear is packed once, in *bulletins*: screens with only the fields that a proposer reads, eight bytes for each proposed genome, and the cells and shapes that others have chosen. The list of bulletins is also the history that a new copy hears.

## Method

The real breeder's proposer, copies and learner ran in one process on a simulated clock, with real scores, 3,000 in flight and round trips of 0.25 s. Each copy took its measured processor time. The script is in `experiments/divided_searches`.
Cells are the share of the pooled front that is matched, and after the slash the same at a quarter of the tolerances, which shows differences sooner. The pool grew, so compare only within a table. Two seeds differ by about 3 in the second figure.

## Sharing the surrogate gains, and dividing the rest loses

`4k-experts` with a budget of 40,000. Rows are one seed, or the range of three.

| After | 10,000 | 15,000 | 20,000 | Simulated seconds to 20,000 |
| --- | --- | --- | --- | --- |
| Undivided, and proposing for free | 97-98 / 71-78 | 98-99 / 81-87 | 99 / 88-90 | |
| 16 copies with their own surrogates | 93-95 / 63-69 | 98-99 / 77-79 | 98-99 / 85-86 | 8.1 |
| A learner and 4 copies | 98 / 74 | 99 / 86 | 100 / 90 | 14.2 |
| A learner and 16 | 95 / 61 | 98 / 79 | 99 / 86 | 6.1 |
| A learner and 40, in batches of up to 96 | 87-89 / 51-54 | 95-96 / 66-72 | 97-99 / 74-80 | 4.5 |

At 40,000 the last row had 98.4 to 99.5, and the first two 99.9. So 40 copies were not landed as they were. Each of these changes that row by itself, or with batches of 24 where marked:

| With 40 copies | 10,000 | 15,000 |
| --- | --- | --- |
| Every copy hears every bound | 88 / 52 | 96 / 66 |
| Copies do not share their counts of tries | 88 / 55 | 96 / 70 |
| 300 in flight | 92 / 60 | 97 / 74 |
| Batches of 24 | 90 / 58 | 97 / 73 |
| Those, and choosing 12 at a time rather than 32 | 94 / 62 | 98 / 76 |
| Those batches, and one table of what each move has gained | 93 / 59 | 97 / 75 |
| The same, and one table of each niche's tries | 90 / 60 | 97 / 76 |
| One table of moves, and each find dealt to one copy with all its moves | 93 / 60 | 98 / 79 |

**We guessed wrong twice.** Hearing all bounds, the obvious cure, gained nothing. Nor is stale knowledge the whole cause, since 300 in flight mended only a third of the loss. The local search's finds in the first 5,000 results fell from 159 with four copies to 50 or 64 with 40.
We now think that each copy's first hundred proposals are poor, as its pool of candidates is nearly empty. That makes a lag which grows with the number of copies, and stale batches add theirs. Shared counts of tries showed no gain on this easy campaign. They stay because they are meant for long searches, which were not tried without them.

So a search begins with 16 copies, and **adds more, up to 48, only while evaluators wait for proposals.** The first ones go on, and leave some moves of later finds to the new. Batches are usually at most 32, and choices 16 at a time.
Starting all copies anew with a larger number was built first, and dropped: it pays every copy's poor start twice. Dealing whole finds did best above, but it wears a small niche out 40 times as fast, which an easy campaign would not show. It was not kept.

Team 03, with a budget of 100,000:

| After | 10,000 | 20,000 | 30,000 | 40,000 | Near the fastest |
| --- | --- | --- | --- | --- | --- |
| Undivided | 76 | 97.4 | 98.7 | 99.6 | 99.4 |
| 16 copies with their own surrogates, on the real cluster at 2,500 a second | 64 | 91.6 | 98.3 | 99.3 | 99.7 |
| A learner and 16 to 48 copies, two seeds, at a simulated 8,500 a second | 61, 66 | 91.8, 92.4 | 98.2, 98.3 | 99.2, 99.5 | 99.2, 99.7 |

On team 01 after 30,000, one seed each, an undivided search matched 98.6%, 16 copies with batches of 24 matched 99.9%, and 40 with batches of 96 matched 96.2%. Whole budgets were not compared.

## What each change saves

| | Before | After |
| --- | --- | --- |
| Training, µs an example: distances to the front for one draw in six, and labels kept | 10.8 | 6.1 |
| The same with batches of 256. Dropped, as its first training ranked worse. | | 4.5 |
| Replays for each proposal. With 32, 16 and 8, finds ranked at the 85th, 85th and 84th percentile. | 32, or 128 in each of 16 copies | 20, once |
| Sixteen copies on `4k-experts`, ms a result | 4.9 | 3.6 |
| The start of an added copy on team 03, which needs no list, s | 0.5 | Under 0.1 |

A copy ranks a waiting candidate again only after a new lesson. A worker does its copies' imports as it starts. A search divides before its first proposal if 16 evaluators wait, so that the breeder and its copies make their lists at the same time. Those three were not timed by themselves.

On 32 idle cores, old and new in turn, three runs each, by `python -m benchmarks.service table one --set nodes=3 servers=3 processes=6 linger=16`:

| | Before | After |
| --- | --- | --- |
| Results a second | 2,528, 2,651, 3,115 | 3,890, 4,611, 5,219 |
| The breeder and its planner, µs a result | 199 to 241 | 195 to 237 |

The new runs filled the machine, with 24 to 26 cores in copies and agents. So that is no ceiling of the design.

**A fixed batch of 32 was a mistake.** In a job on 1,000 cores, one node lost half its time to its host. One campaign then ran at 1,100 a second, and `16k` alone at 1,800, which is what 16 copies give at a round trip of 0.3 to 0.5 s. That is the likely cause, and not a proven one.
Batches now grow, up to 160, until they keep a copy busy for most of a round trip. That has been tested only with invented times.

## What stands in the way

- **Proposing takes 4.0 ms a result, and not 1.5,** by `python -m benchmarks.proposing` on team 03's log with 16 copies, or 4.8 ms with 48, on a busy machine. By its profile, moves and snapping are about 60%, features 13%, filing others' screens 11% and the learner 6%. All but the last two are paid for each candidate. Half as many candidates took 2.7 ms for 4.5: see [the price of work](price-of-work.md).
- **The breeder takes about 100 µs a result on a busy machine, and its planner 55 to 89,** over that log. So the breeder would stop near 10,000 a second, which no run has yet reached. No line has over a tenth: decoding results has 10%, encoding tasks and rivals 8%, and naming families 6%. Telling bounds as columns is what is left.
- Features take 25 µs a candidate with warm caches, and 47 with cold. Working them out for a batch in numpy might save 0.3 ms a result.
- The busy share of `run` was not measured. Six runs of 10,000 on 32 cores were cut off during their re-checks, before they printed it.

## A hole that this found

A copy counted an owed wiring as tried as soon as another had proposed it. If that was then lost with the breeder, no successor owed it. The test for this had passed by its seed. What the copies say now counts only once all that was in flight then has ended.

Their word also came too late. It was asked for only with each status, and needed from every copy, even an added one that had never proposed. On 1,000 cores, three of twenty searches ended owing a list that they had long finished, after a takeover or a lost copy, and so could not settle.
We inferred that cause from their statuses. Each of the first copies now says unasked when its part is done, and added ones have no say.

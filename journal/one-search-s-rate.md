# What holds one search back, and its readers

## The problem

`examples/16k.yaml` alone should be done in 15 s, so its search must reach 10,000 results a second at once. It peaked at 5,300. Under the whole job, the slowest 1% of reads took 0.2 to 1.6 s, against 0.1.

**The roofline.** The breeder takes about 75 µs for a result with its lease, and no line has over a tenth of that. Decoding is 6 µs and the ledger 10. So one core allows 13,000 a second, and 48 copies at 3 ms allow 16,000.

## Method

Real copies fill 32 cores at 5,000 a second. So `benchmarks.service` now has copies that wait instead of working (`--proposal-s`), beside its waiting evaluators. All else is real: 125 agents, TLS, three nodes, the breeder and its planner.

## What was found

| | How it showed | The change |
| --- | --- | --- |
| **Each status read left the breeder a page of its own.** A read refreshes the breeder's view, and each page took one step. With 33 reads a second and steps of 30 ms, the queue never emptied. | On 1,000 cores the breeder fell seconds behind its log, and wrote no notes for 30 s. The last 0.5% took 5.6 s. No run without reads showed it. | Waiting pages are told together. |
| Contenders were weighed in a thread, and lanes repacked in the event loop | They were a third of the breeder's server. The rate fell by half or more for a second after each 50,000 results. | A child process does both. |
| The first contenders decoded all the known ones again | 4.3 s at a million results | A checkpoint keeps their table, for its own release. |
| Screens in flight were half of those saved | Six round trips to reach 3,000 | Six times those saved, up to 4% of the budget. The first 500 have no rivals and are dear, so that number stays. |
| A step leased 192 tasks at most, and then rested 8 ms | By reading the code | It leases all that is in stock, and rests only after a short step. |

**We guessed wrong twice.** Compressing fronts again for each new position looked like the cause of slow reads. But on the cluster a status was slower than a 6 MB front, at 109 ms against 92, so the encoding was left alone.
And the planner looked like the next limit, at 80 µs a result. On the cluster it and the breeder had 0.9 cores between them.

## Figures

On 32 idle cores, with screens of 25 ms that wait, and 0.3 s for an evaluator's first. The first two rows are three runs each, with 12 servers. The others are single runs, with 21.

| One search of 100,000 | Results in its second, third and fourth second | Then, a second | Done, s |
| --- | --- | --- | --- |
| At first | 900-3,300, 4,200-7,700, 7,400-10,800 | 7,600-9,800 | 15.2-18.0 |
| With 48 copies at once, and as many in flight as are saved, from 2,000. Not kept: it risks the front. | 3,000-5,000, 7,800-9,600, 10,300-11,100 | 8,900-9,400 | 14.6-16.4 |
| With all but the first change above | 4,100, 7,300, 11,100 | 9,100 | 14.7 |
| The same, beside 100 reads a second | 3,500, 6,500, 9,200 | 8,600 | 18.3 |
| With all, beside those reads | 4,000, 9,500, 10,400 | 8,400 | 16.5 |

So the start is about a second shorter, and **the steady rate has not moved.** The last four changes were not timed apart, and their gain is within the noise. The breeder is 80% busy. It and its server take turns, as a step is sent only once the last has been answered.

| Reads, ms: typical, and the slowest 1% | Status | Screen front | All |
| --- | --- | --- | --- |
| Ten searches at 15,000 a second on five nodes, before pages were merged | 32, 221 | 56, 318 | 39, 260 |
| After | 25, 101 | 41, 179 | 31, 138 |

At 980,000 results, while the search ran at 8,000 a second, four past fronts took 0.5 to 1.1 s, and the first contenders 1.2 s.

## On 1,000 cores the copies waited

There the search made 7,300 results a second, and 4,600 once its re-checks had begun. We had blamed the breeder's core alone. But the breeder and its planner used 1.0 to 1.5 cores between them, and the 48 copies 32 cores and then 17 to 20.

A copy's batch was held to its share of half the screens in flight, so that proposals do not grow stale in stock. But the screens in flight are the rate times a task's trip, and the rate is the batches over a copy's trip.
Unless a task's trip is twice a copy's, each shrinks the other until batches reach their floor of 16. On one machine a copy's trip is too short to show it.

While 16 evaluators wait and the stock is empty, nothing can grow stale in it. Batches may then reach 64, and together a tenth of the saved results, since [large ones hurt a young search](one-learner.md).

| 480 waiting evaluators, proposals of 5 ms, and 0.2 s added to each order | Results a second, from the tenth second on |
| --- | --- |
| Before | 2,000 to 2,800 |
| After | 3,900 to 7,100 |

Those are single runs on a busy machine, whose cores were the limit afterwards. What the larger batches cost a front was not measured.

**On 1,000 cores the search was no quicker:** its last wiring came at 21 s, against 19, and it was done in 25 s, against 26. Its copies were 70 to 80% busy at first, against 55 to 65. But slower hosts and a new search made each result's proposals take 5.2 ms, against 4.0, at which 48 copies allow only 9,200 a second.
From the tenth second they were again half idle, while the breeder and its planner took up to 1.7 cores. So there is a second limit, which invented results do not show. The breeder's steps should be timed there, with its recalls of deferred wirings first.

## What is left

- Send the next step while the last is running. The planner's brief must then still follow exactly the results that the breeder had heard.
- Tell bounds as columns. The breeder already knows the genome of each of its own leases.
- Cache a front's compressed runs for zstd, as for gzip. Independent frames cannot simply be joined, since each assumes the first three repeat offsets.

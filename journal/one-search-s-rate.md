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

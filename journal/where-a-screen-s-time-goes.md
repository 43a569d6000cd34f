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

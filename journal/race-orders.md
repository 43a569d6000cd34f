# Orders in a campaign's last seconds

## The problem

A price can be a floor, and on the ten teams' plain quotes the order then costs 0.01 to 3% more. Each such rise of a front's member lets its near twins through, and the bounds that it had pruned.
In the job of `bfa0a82b`, teams 02 and 07 were still ordering a few wirings at a time when they were cancelled, over 100 s after their last screens.

Once all exposed screens were ordered in one round, replays with the real explorer still ended 12 to 21 s after the last screen, against 3 to 7 s with no floors. They showed four causes.

| Cause | Change |
| --- | --- |
| The front was first ordered after the last screen, so the whole chain came then. | A long search makes a *pass* at 80% of its budget, and whenever the screens to come have halved, down to 1%. |
| A bound that was let through was screened, joined the front at its floor, was ordered, and rose as the last had. Waves of 256 took a round each. | It is ordered first, and screened only if it is still unbeaten. |
| The breeder read the whole log again at each step with a new order. | A pass waits until a quarter of the orders are out. And [most orders now call for none](bugs/each-order-reread-the-log.md). |
| [A probe's order passed its place to the next twin.](bugs/probes-chase-their-orders.md) | Probes go by prices. |

## What each gains

A search took 30 s on 700 cores. A wiring that the run had not ordered rose as did the one of its family that was nearest in price. Orders took 0.2 to 2 s, and a bound's screen 0.25 to 5 times a usual fine score.
Cells are the seconds from the last screen to `done`, the bounds screened, the orders, and the breeder's seconds in passes. The replay's clock does not count those last.

| | 02 | 09 | 10 | 07 | 08 | 01 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 21.5, 3,405, 4,439, 14 | 12.0, 1,085, 1,780, 7 | 19.0, 777, 2,211, 12 | 37.7, 2,581, 2,790, 7 | 8.2, 565, 1,860, 5 | 5.6, 298, 1,009, 4 |
| **All four** | 9.6, 2,371, 4,689, 6 | 6.4, 947, 2,003, 4 | 7.6, 461, 2,335, 4 | 8.0, 1,898, 3,204, 5 | 3.5, 468, 1,962, 4 | 3.0, 277, 1,071, 2 |
| Without the early passes | 8.2, 2,015, 4,709 | 11.1, 931, 1,920 | 8.3, 442, 2,262 | | | |
| Without ordering a bound first | 19.6, 3,454, 4,511 | 9.2, 1,085, 1,868 | 15.8, 784, 2,291 | | | |
| Without the probes' change | | | | 39.2 | | |

Each is one replay, and equal ones differ by up to 3 s. So ordering first is the gain, and that of the early passes is hardly shown. They stay, since a real order of team 07 took twice as long as these.
The second row's first three cells lacked the probes' change. Teams 07, 08 and 01 were first replayed after the other three.

No figure here is from a cluster. The changes cost 5 to 15% more orders, and save 7 to 40% of the screens of bounds.

## What is left of an ending

Without floors, a replay ends in 2 to 7 s. That is a plan, the slowest fine score of the last wirings, a plan, and on half of the teams one more round of final scores.
Those late finalists are seldom for the pick. On team 06 they were for "To spend more", whose best candidate by design only just buys more, and so often fails. That took up to three rounds, and 16 s.
Asking for several at once would cost every campaign 50 to 100 core-seconds to shorten one in six, and only the job's last campaign counts. It was not built.

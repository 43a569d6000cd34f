# Futures as campaigns of their own

## The problem

A buyer's pick trained 30% dearer than another fabric on next year's model, while "How firm is it?" showed 1.7% at worst.
That check screened up to 24 of today's best wirings under five small changes. The wiring that a real change needs is seldom among those.

## Options

| Option | Verdict |
| --- | --- |
| Screen more wirings beside the report, as before | No fine or final scores, nothing saved, and only a server's few children to do it. |
| The server submits each wiring as a user's evaluation | It is saved, but it needs a second race, and finds no wiring that today's search did not. |
| Each future is a campaign, seeded from its parent (chosen) | Leases, resuming, sharing, the race, questions and reuse of results exist already. The only new record is a note of the last answer. |

A future that changes only the price of a GPU is a question to the parent. One that changes other prices reuses the parent's scores, as a new quote does.

A future's id is its parent's and a random suffix, and it is found again by the digest of its campaign. Since 0.9.0 that also has [its parent's state](life-of-futures.md).
An id made from that digest was rejected: after a deletion, caches and late commits of the old campaign would have met the new one.

## Which wirings are scored

A future starts from today's finalists, up to 400 of the front's cover, the leaders at one, four and sixteen times the GPU price, and up to 200 of their neighbours. It then searches up to 200 more.
Dearer GPUs stand in for a job that needs more of its fabric.

The safest wiring needs scores in every future. The 20 leaders of each are screened in all, the 12 with the least worst regrets get fine scores, and 3 get final ones.
A wiring is dropped once it could not gain 0.1%, allowing 2% for a screen and 0.3% for a fine score. Those two allowances are guesses.
Each stage's regret is taken against the best wiring's score of the same stage, which cancels that stage's bias.

Today counts as one of the futures. Otherwise a single file's safest wiring would just be its best.

## Measured

Through the command on a folder, on a few busy cores:

| Case | Wall | Core-seconds | Scored in each future |
| --- | --- | --- | --- |
| 256 GPUs, two futures | 30 s | 141 | 443 screens, about 220 fine, about 12 final |
| The same again | 8 s | | Nothing |
| 16,384 GPUs, 512 experts with `ep: 256` | 141 s | 490 | 506 screens, 201 fine, 17 final, and 25 for the safest |

In the last, the pick's regret was 32.5%. The safest wiring's worst was 7.3%, and it cost 3.1% more today.

On the buyer's own three bids, 600 evaluations now pick an 89M fabric, and next year's model found a neighbour that is better in both. So the pick changed, which the answer now says.
By the screen that model takes 1.86 s on it, 1.88 s on the first pick and 2.45 s on the buyer's old one. This what-if took 1,200 core-seconds, more than its parent's 900.

On the page, a future at 64 GPUs took 12 s on three nodes. The aim of 15 s on 100 cores was not measured.

## What is wrong with it

- A regret is against the best wiring found. The search is short, so a regret can be too low, and never too high by that cause. [A later measurement](bugs/future-s-search-is-short.md) found 2.3% at worst.
- A future races its whole front, though only its pick is asked for. Most of its fine scores go there. Racing the question alone is the next gain.
- The usual futures now cost five short searches, so `run` and the pages no longer try them unasked.

## A wrong guess

A future that changes the GPU seemed to need its `host_gbps` derived afresh. Dropping the stated value refused valid campaigns, so what the parent states now stays unless the file changes it.

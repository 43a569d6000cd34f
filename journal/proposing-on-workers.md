# Proposing on workers

## The problem

A busy breeder [forked six copies](dividing-a-search.md) of its proposer. In a job of ten campaigns on 320 cores, breeders and copies took 750 µs a result, and 10 of the nodes' 40 cores.
Preselection then raised proposing to between 1.3 and 2.5 ms a result. That is up to 2,500 core-seconds for the job, and five nodes have about 1,000 to spare in a minute. Workers have 60,000.

## Options

| Option | Verdict |
| --- | --- |
| Make proposing cheaper | Its profile is flat, and the nodes would still set a limit on how well a search may choose. |
| Skip preselection while workers wait | Not built. A front's quality would depend on how busy the nodes are. |
| Fork only while the node has idle cores, and order whole batches | Built (`experiments/forked_proposers`). With the copies as the limit it changed nothing: 490 µs a result, for 470. |
| **Copies on workers** | The orders and answers are the forks', compressed and passed on by the server. |

Workers come and go, which is why this had been passed over. Three things deal with that:

- A copy holds nothing that cannot be rebuilt. A new one is told every screen, its share of the last 32,768 bounds, its put-off wirings, and all that has been proposed.
- The breeder counts the put-off wirings itself, so `nothing_left_out` does not rest on a worker.
- The breeder goes on proposing until every copy is ready. If one cannot be replaced for 30 s after that, a new breeder takes over, undivided.

Nothing is sent twice: a lost message loses the copy. Only a worker that asks a campaign for tasks can get a copy, so a token's limit to some teams holds. Such a worker now sees that campaign's designs with their scores, where it saw only the front's scores.

## Figures

On 32 idle cores, three runs each in turn. The first rows are `python -m benchmarks.service table one --set agents=40 processes=6`, with invented scores.

| | Six forks | 16 copies on workers |
| --- | --- | --- |
| Results a second | 4,433, 4,900, 4,999 | 6,712, 6,046, 6,981 |
| The breeder's node, µs a result | 1,475, 1,327, 1,292 | 104, 116, 99 |
| Workers, µs a result | | About 2,000 |
| `run examples/16k.yaml --evaluations 12000`, seconds until `done` | 35.5, 37.0, 31.9 | 37.7, 35.7, 34.5 |
| The same, until the command ends | 44.7, 46.6, 39.6 | 50.3, 48.8, 43.2 |

So proposing costs half as much again in all, and copies start about a second later than forks. **15,000 a second is missed.** The copies were 80% busy, and the breeder, at 100 µs, would stop at 10,000.

In a job on 1,000 cores the ten peaked at 40,800 a second, with 4 of the nodes' cores in breeders, and proposing took 2,000 core-seconds. But the last two campaigns stopped at 2,700 to 3,400 a second,
with their copies two thirds busy. A copy whose breeder is short now makes its next batch while its reply travels.

The copies now [share one surrogate](one-learner.md), and what follows is from before that.

## Dividing costs quality

Team 01 with real scores and 1,000 in flight, two seeds each. Cells have the share of the pooled front that was matched.

| After | 8,000 | 16,000 | 24,000 | 32,000 | Near the fastest |
| --- | --- | --- | --- | --- | --- |
| Undivided | 84-86% | 88-90% | 99.7-100% | 99.7-100% | 99.9-100% |
| 16 copies | 58-64% | 75-83% | 84-89% | 87-92% | 98.1% |

A bound that only one copy hears of got a sixteenth of its moves, and each copy chose 256 candidates at a time. With both mended, 16 copies reached 98.9% after 40,000 and 99.9% after 46,000, in one run.
So a divided search needs about twice the evaluations. A search therefore gets one copy for each 6,000 of its budget, and at least two.

## A million

`python -m benchmarks.supply --budget 1000000` ran on four busy cores, with a preselection that had grown dearer, and was stopped at about 350,000. **It still slows.** The first three hundred thousands took 118, 136 and 161 µs a result in the breeder,
and 3.1, 3.7 and 4.4 ms in its copies. Both follow the size of the front: the status's evidence had half of the breeder's time, and the surrogate's distances to the front 28% of the copies'.
The evidence is now weighed more rarely as the front grows. Each copy had 670 MB, so it now keeps only the hashes of what has been proposed, and has 200 MB at 90,000. The long run was not repeated.

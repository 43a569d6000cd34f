# A second pass over building, keying and pricing

## The problem

Once most wirings stopped at a [bound](bounds-first.md), everything but routing was 21 to 52% of an evaluation. Timers around each phase gave these ms an evaluation,
dropped proposals included, on the second halves of the frozen samples. The machine was a shared Xeon, on which repeats differ by up to a third.

| Team | 01 | 03 | 06 | 07 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| In all | 8.8 | 21.3 | 18.4 | 15.3 | 69.9 | 101.1 |
| All but routing and failures | 4.6 | 8.3 | 6.5 | 6.3 | 14.6 | 27.4 |
| Choosing parts | 0.6 | 1.0 | 0.7 | 1.2 | 1.7 | 2.3 |
| Canonical order | 0.6 | 1.0 | 0.9 | 0.6 | 1.2 | 3.7 |
| Genome to graph | 0.5 | 1.0 | 1.0 | 0.6 | 1.1 | 2.7 |
| The key's digest | 0.5 | 1.0 | 0.6 | 0.5 | 1.3 | 1.7 |
| Deadlock | 0.2 | 0.2 | 0.3 | 0.2 | 0.4 | 4.0 |

I had guessed that late wirings cost far more than the samples show. They did not: each 10,000 evaluations of `examples/16k.yaml` took 19, 22, 22, 20, 23 and 20 ms.
Team 03's took 20, 24, 22, 20 and 33.

Two costs were in no benchmark. A worker keys several wirings before it scores the first, so the memo of the latest wiring's islands and port order could not serve the score.
And each evaluator sets up each campaign. On 1,000 cores it then scores only about 100 of its wirings, so set-up and cold caches added 3.0 s to about 30.

## What was changed

Old and new ran in two processes, ten proposals in turn, and every key, bill, refusal and count of lost GPUs was compared. Cells are the new time over the old,
for building, keying, pricing and path checks alone. The second row includes the first.

| | 16k | 03 | 06 | 07 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| Edges laid in order so that most need no sort; the labelling's steps as whole loops; the key's columns by class of server | 0.92 | 0.89 | 0.92 | 0.95 | 0.93 | 0.89 |
| And: each island has its own 64 bits in the search for valleys; hosts' cages are counted only if a GPU has unlike cables; upgrades resume their scan | 0.80 | 0.84 | 0.81 | 0.89 | 0.89 | 0.78 |
| By itself, later: no sorting of the links through forwarding GPUs | | | | 0.93 | 0.90 | 0.87 |

The search for valleys was slow on planes, not on size. Their leaves alternate, so each pass walked every plane with a few bits, and its test for having finished never held.

| Other changes | Gain by itself |
| --- | --- |
| A wiring holds its memo | Not timed in a worker. Those steps take 0.2 to 0.8 ms on ordinary campaigns. |
| glibc keeps freed memory | 1.5% of an evaluation, from 3% to -1% by team. Team 10 had taken 300 page faults a proposal. |
| The referee is one kernel | 0.04 to 0.15 ms |
| The template loads the kernels that few wirings need | 0.06 to 0.16 s for each evaluator |
| Set-up seats each distinct traffic once, and hashes it without a copy | 2.2 to 1.6 s for the ten campaigns |
| Set-up counts and averages by stage, not by message, and tries rotations against a Bloom filter | 1.6 to 1.2 s, and 0.07 s of the first screens |

The set-up figures are single runs under a sampling profiler. The Bloom filter replaced a table of moved servers, which had gained a tenth of that step.

All of it together was timed against `0747df7d`, with no other change, three times in turn on an idle EPYC: `python -m benchmarks.evaluator --every 12 --processes 10`, on the samples of that commit.

| | Before | After |
| --- | --- | --- |
| Seven ordinary teams, ms an evaluation | 17.0, 15.0, 16.1 | 14.6, 13.7, 14.8 |
| Teams 07, 09 and 10 | 80.6, 76.7, 78.7 | 75.3, 72.8, 75.3 |
| Setting up the ten, s | 2.12, 1.60, 2.02 | 1.32, 1.27, 1.34 |
| Pricing plain cables, ms | 0.47, 0.41, 0.43 | 0.38, 0.31, 0.32 |
| Pricing `benchmarks/16k-parts.yaml`, on the same proposals | 1.03, 0.86, 0.93 | 0.95, 0.81, 0.84 |

So parts still add 0.50 to 0.57 ms, where the aim is 0.5. Team 04 gained nothing.

For 9,985 random genomes of 48 to 2,040 GPUs, the keys and lossless classes were as before. So were the bills, the cable lists and the losses of the 1,637 that were priced.

## New samples

The search had gained a surrogate, and twin-port NICs had dearer bills, so the samples were recorded again at `2e9f0d8f`. Each search had about 700 s, and so was **cut short**.
The times are from one replay of every twelfth proposal, on a busy machine, and include later gains in routing. While they were recorded, on a far busier one, the seven ordinary teams took 21.9 ms and the others 87.

| Team | 01 | 02 | 03 | 04 | 05 | 06 | 08 | Mean | 07 | 09 | 10 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Evaluations sampled from, thousands | 41 | 43 | 24 | 29 | 35 | 21 | 28 | | 19 | 7 | 5 | |
| Exact screens, % | 25 | 10 | 31 | 11 | 21 | 21 | 21 | | 27 | 39 | 31 | |
| ms an evaluation | 11.3 | 9.5 | 14.6 | 15.0 | 11.7 | 17.2 | 15.7 | **13.6** | 20.4 | 59.2 | 74.3 | **51** |

## What failed

| Idea | Finding |
| --- | --- |
| Keep each attachment's servers between mutants | Within runs of 150 proposals, as one of many evaluators sees, 6 to 48% repeat an attachment. It is under 0.3 ms of the work. Not built. |
| Refuse plainly crossed wirings before ordering them (`experiments/building_short_cuts`) | A tenth of proposals are such, but with the next row it gained 0 to 3% of building. The refusal also named another port. |
| Attach only the first of a run of like servers (the same folder) | Nothing measurable |
| Keep each campaign on a few of a machine's evaluators | One batch of one campaign fills the pool, so the pool has no choice to make. Not built. |
| Smaller scratch, on the guess that loops wait for cold memory | Called again at once, they are only 10 to 30% faster. Not built. |
| Sample more loads of a dense build | See below. |

## Dense builds

Against the front of a sample's end, all but three of team 09's 710 textbook builds end within 1.4 s, and all but two of team 10's 173 within 1.9 s. Those five are BCubes.
Two are contenders, so their exact screens of 23 and 28 s are needed. The other three take 8 to 11 s and 610 to 770 MB, and are then dropped.

Two of these were traced. Samples show each to be dominated after 0.4 s, but not by the margin that protects the fine front:
a resilience of at most 0.47 must beat 0.51 only after a sixth is added. Sampling the mixed loads too moved the best step by under 1%.
Only exact routing, or a failure, says more. A smaller margin would weaken a promise for 30 core-seconds, so it stays.

## The roofline

An ordinary wiring has 11,000 to 18,000 directed edges and 33,000 to 68,000 rows. The digest's 400 to 800 kB take 0.4 to 0.8 ms at this processor's 1.1 GB/s, and the key's definition fixes that.
The other loops make some 25 passes at 2 to 9 ns an element, where 1 ns would give 0.5 ms. So the floor is about 1 ms, against 3.6 to 4.7 now.
After the digest, no line has over 4% of that. Another third would need the whole of it in a few kernels, which would end the interpreted `check`.

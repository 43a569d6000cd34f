# A takeover that does not grow with the log

## The problem

A new breeder [read the whole log](taking-over-a-search.md), which took 63 s and 2.6 GB for a million results. The aim is 5 s and 1 GB. A campaign whose breeders kept dying sooner than that could not end.
Over team 03's log, a breeder takes about 55 µs to hear a result and its planner 80, on a busy machine. So a leader's loss of power at the job's peak cost two campaigns 8 s each.

**The roofline.** Five seconds leave 5 µs for each result, which is less than decoding its JSON takes (6 µs). So nothing may be done in Python for each result, and a faster replay cannot be enough.

## Options

| Option | Verdict |
| --- | --- |
| Store the processes' whole state | It is gigabytes, and is written again each time. Not built. |
| Store a thin record of each result, and tell those | Telling takes 30 µs with no decoding at all. Not built. |
| Let a third process derive checkpoints from the log | It is the simplest, and survives breeders. But it hears everything again, for a quarter more time on the nodes. Not built. |
| **Keep results as columns, and store what each stretch adds** | Chosen |

## The design

A search's `Ledger` replaced five sets and dictionaries of keys, genomes and tasks. It has a row of scores for each result, its key, eight bytes that mark its genome, and the genomes compressed in blocks of 128. A re-check's task is made from it when the planner names the key.
The planner's tables were columns already. After each 8,192 results both give what they have added, and the two parts are one *segment*. The few results that say more than their columns are stored whole and told again: users', builds, re-checks and failures.

- A segment names the position at which the last one ended, and the release. A successor uses the chain as far as it is whole, and its first write deletes the rest.
- A successor that must hear a long log stores segments as it goes, so breeders that keep dying still advance.
- Its server starts from the fronts' own checkpoint, and builds no index until someone looks a result up.
- A test holds a successor against a breeder that heard everything: verdict, tasks, advice and the next segment are equal. Only the proposer knows less. It hears each family's front and the last 4,096 results. What that costs a front was not measured.
- `audit` makes the search's parts again from the log, and compares their digests. The planner's parts have only checksums and that test.

**We guessed wrong** that the bookmark would still help. Its stand-in breeds on the same core that reads, up to 192 proposals a step, so it would only have held the loading up. It now serves only logs that have no segments.

## Figures

By `python -m benchmarks.resuming` on team 03's log, and on ten copies of it, in processor time on a busy machine. The two processes run side by side.

| | Hearing the log, s | Loading segments, s | Then resident, MB | Stored, bytes a result |
| --- | --- | --- | --- | --- |
| The breeder, 105,000 results | 5.8 | 0.7 | 145 | 71 |
| Its planner | 8.4 | 0.3 | 129 | 93 |
| The breeder, a million | 58 | 2.5 | 663 | 73 |
| Its planner | 87 | 2.2 | 540 | 91 |

Those sizes include the benchmark's own copy of the segments, which is 73 and 91 MB. Segments add two thirds to a running campaign's room in the store, and go when it is put away. None is written while the store takes no new work.

## On a running cluster, a million still misses

`python -m benchmarks.service table million` kills the breeder's server under a search with waiting evaluators and copies, on 32 cores. These are single runs, in seconds from the kill.

| Results | A successor begins | Segments loaded | It has caught up | It has divided | 200 more are saved | Breeder and planner, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 130,000 | 1.6 | 2.8 | 4.3 | 4.3 | 5.7 | 234 and 241 |
| 932,000 | 1.4 | 6.8 | 9.5 | Not within 55 | 29.5 | 908 and 896 |

Another run, at 980,000, saved again after 32 s. **We guessed wrong** that the planner's lag had held the segments back: they were within 27,000 results of the log's end.
The time goes after catching up. One step of 3.7 s files the front of about 12,000 in the breeder's own proposer, and two of 15 s are unexplained. Proposing alone did not reproduce them. The race was under way, so following the planner's first advice is the next suspect.
Meanwhile each step proposes for over a second, and a new copy needs about 25 steps to hear a million marks. So a successor should not propose at all while its copies start, and should send them their history without waiting for answers.

## A successor that leaves proposing to its copies

After 200,000 results a successor now neither proposes nor files its front, for as long as most of its starting copies answer within 3 s. Its steps are then short, so they hear their history while it catches up. If they fall silent, it goes on alone as before.

At 924,000 results it saved again **16 s** after the kill, and had 10,000 more after 21 s. The two long steps did not recur. That is one run on eight crowded cores, against 30 s on 32 idle ones, so the pair is not like for like.
Waiting copies file nothing, and real ones would each take about 4 s more.

| What is left | s |
| --- | --- |
| Until another server has the campaign | About 1.5 |
| Loading segments | 4.5 |
| Making results of the open bounds and each family's front, from compressed blocks | 3.5 |
| Hearing the log since the last segment. The planner had lagged behind on those cores. | 5 |

The breeder then had 704 MB and its planner 891. So 5 s and 1 GB are still missed. Both keep dictionaries of a million keys, and would need sorted columns that are mapped and never built.

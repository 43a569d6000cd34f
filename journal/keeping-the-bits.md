# Did the quicker kernels keep every bit?

**Problem.** Both stages were rewritten for speed after 0.2.0, under the same simulator versions. Stored
scores are reused and audited by version, so one changed bit is a fault. The proof's two wirings agreed, and so
had 4,900 screens and 246 re-checks from real campaigns, part of the way through.

## What was compared

Release 0.2.0 (`94dd4cc`) and the new code scored the same cases, and we compared each whole result or refusal.
Real campaigns resemble each other, so most of the effort went to generated ones: servers of 1 to 1,024 GPUs, up to three
workloads with tenants and spares, forwarding, up to four tiers, cards of up to eight ports, speeds from 1 Gbps to
1 Pbps, and links down.

| Cases | Screens | Re-checks | Differ |
| --- | --- | --- | --- |
| The ten teams' frozen proposals and fronts | 2,094 | 20 | 0 |
| `benchmarks.fine --most 20` | | 220 | 0 |
| Generated, up to 300 GPUs, with bounds checked and junk in new memory | 2,007 | 1,155 | 0 |
| The same, with the screen's tables forced into their cramped forms | 2,007 | 1,155 | 0 |
| Generated, 300 to 4,200 GPUs, with bounds checked | 236 | 135 | **1** |
| 131,072 GPUs, with bounds checked | 37 | 3 | 0 |
| Some of the first and third rows, divided between helpers | 1,284 | 51 | 0 |
| The same, compiled for an x86-64 without AVX | 1,284 | 51 | 0 |
| Some of them on 64-bit ARM, emulated by QEMU 7.2 | 142 | 77 | 0 |
| After the mend: deep pipelines, most of them interleaved | | 40 | 0 |

`explain`, and on a third of them `stress`, also agreed in 835 cases. The counts include 45 generated scores on which
[0.2.0 raises](screen-bugs.md), and which now succeed.

## The one that differed

A re-check of 3,072 GPUs in 32 interleaved stages gave 7.2053 s, where 0.2.0 gave 7.2039 s. Its paced times differed by
up to 1% a seed. We suspected the new solver's ties, and then the order of the loads' sums. But the loads had the
same bits, and so had a lone run of pacing at every budget of checks. What gave it away was that in 0.2.0 `scout`
and `simulate` disagreed with each other on the same loads.

`scout` runs the step twice, first for its bound. In 0.2.0 the second run inherited the first one's memory of
paces. If the first slot held unchecked paces, the second run began by checking them, with nothing under way. That spent
0.02% of its credit for checks. Where the credit never runs out, it makes no difference. Where it does, another set of
paces goes unchecked, and the stages drift apart from there. The new code started afresh, and also took a
seed's paced time from its `scout`, believing the two to be equal.

It is not rare in its kind: with 32 interleaved stages the two disagreed on all 12 seeds at 1,536 and 3,072 GPUs,
and on none of 6 at 768.

| Option | Verdict |
| --- | --- |
| Keep the new behaviour, which is the tidier | It is no more accurate: the difference was a seventh of the score's own standard error. Two releases would disagree under one version. |
| Raise the fine stage's version | No stored re-check could be reused, for no gain |
| Inherit the memory again, and reuse a paced time only when no idle check was made | One more flag through three layers, to save at most 9% of pacing |
| Inherit the memory again, and pace every seed on its own (chosen) | All 371 cases of that row now agree. A test pins 0.2.0's two times. |

The 220 frozen re-checks took 150 s before the mend, and 212 and 230 s after it, which alarmed us. But that was the
machine's load. Sharing one core at the same time, on 24 wirings of teams 05, 08 and 09, the code before it took 50.4,
43.9 and 49.1 s, and the code after it 51.5, 44.1 and 49.7 s. The idle check should go with the next
version of the simulator.

On that case's first seed, ten times the credit made the paced time 7.43 s rather than 7.22 s. The score is the mean paced time
times the replays' ratio to it, so such a bias should cancel. We did not check that case against the twin.

## Read, and found sound

| Doubt | Finding |
| --- | --- |
| Arrays whose references are not counted outlive their owners | Only arguments are stripped, which the caller holds until the return. Nothing that is returned or held is a view of one. |
| A demand's two leaves and kind overflow 64 bits | The table of distances would exhaust memory long before. |
| The ledger, the packs or the classes' spots outgrow their room | Each is sized by a bound, or asks for room first. |
| ARM fuses multiplications and additions, or orders NaNs differently | The emulated runs have the same bits, the proof included. |

One sum could overflow, in 0.2.0 too: the speeds of a switch's onward links were totalled in a signed 32-bit number.
With over 2,147 ports of 1 Pbps, which a campaign may state, spraying then gave negative loads. The total is now read
as unsigned, which holds the largest switch allowed. A lower limit on speeds would have refused stored campaigns. We
kept the simulator's version, since only those negative loads change.

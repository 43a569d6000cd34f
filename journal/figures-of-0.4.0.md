# The figures of 0.4.0

These were the manual's figures for 0.4.0, and "now" and "today" mean that release. Simulator 4 does more work for each score, and nodes recover in
another way, so they are outdated. The goal was the slowest of ten 16,384-GPU campaigns done in 60 s, on 1,000 evaluator cores and five 8-core nodes.

All machines here are AMD EPYC virtual machines. *Busy* marks one run on a 32-core machine that other work kept oversubscribed, so those
figures lean high. Bold marks a missed target. Run each command as `python -m benchmarks.COMMAND`, after `pip install -e '.[bench]'`.
Figures without a commit were taken while 0.4.0 was built, between `2b2725a` and `708e9d6`. Reads of finished campaigns, pages, and the comparisons with SimGrid and Optuna
were last timed with [0.3.0](figures-of-0.3.0.md).

Commit `2b2725a` is the last to change the screen's model in simulator version 3. Gains in speed are measured
against it, on frozen wirings.

## The whole job

`whole_job` submits `benchmarks/teams/` as ten teams, with 100,000 evaluations each. This is one run of `12a3a66` on **320 evaluator cores**, with TLS, five nodes,
40 workers of 8 cores each, and the kernels compiled. The cores were 90% busy, and all ten audits were exact. This commit has not been run on 1,000 cores.

| Team | Done at, s | Core-seconds | A screen with dropped proposals, ms (target 10, or 80 for 09 and 10) | Re-checks (target 1,000) | Their core-s |
| --- | --- | --- | --- | --- | --- |
| 01 dense-ethernet | 116 | 3,231 | **24** | **1,045** | 853 |
| 02 llama-spray | 97 | 2,796 | **27** | 549 | 108 |
| 03 moe-infiniband | 138 | 4,179 | **34** | 905 | 808 |
| 04 big-domains | 228 | 10,721 | **97** | 676 | 1,012 |
| 05 tenants | 141 | 4,423 | **39** | 744 | 524 |
| 06 always-on | 170 | 5,708 | **48** | **1,061** | 931 |
| 07 forwarding | 67 | 2,191 | **20** | 566 | 174 |
| 08 capped | 176 | 5,726 | **48** | 808 | 976 |
| 09 everything-on-offer | 301 | 18,103 | **130** | **1,457** | 5,063 |
| 10 small-switches | **Stopped at 390**, with 78,003 screens | 55,091 | **623** | 833 | 6,462 |

Nine campaigns took 57,000 core-seconds, where the goal allows 45,000 for ten. Team 10 found a family of three tiers and four ports a GPU late, near the fastest, and
its last screens took about 3 s each. So the limit is the screen's cost, and not the service. Each machine's largest process peaked at **597 to 703 MB** (target 500).

Seven of the campaigns (all but 04, 09 and 10), with 50,000 evaluations each, ran once in each of three ways on 304 cores and five nodes (`f395d86`). Every audit was exact.

| | The slowest, s | Core-seconds | Longest pause in a campaign's saving, s |
| --- | --- | --- | --- |
| Calm | 61 | 15,483 | 0.8 |
| Beside [400 reads a second](#readers-uploads-and-other-teams) | 59 | 14,594 | |
| The leader loses power at 22 s, and starts again at 42 s | 58 | 14,097 | 1.5 |

## One campaign

`campaign --evaluations 100000` times `examples/16k.yaml` through `run`, with the kernels compiled. This is one run of `12a3a66` on an idle machine of 32 cores.

| | Measured |
| --- | --- |
| Wall time, s (target 60) | **213**: 3 to start, and 8 for the files and the report. In between the machine was 96-100% busy, but for the last 3 s. |
| Core-seconds in all | 6,417 |
| In saved screens | 3,732 |
| In dropped proposals | 701 |
| In re-checks | 1,487 |
| Re-checks | 1,006 |
| Members of the fine front | 494 |
| Peak memory in all, GB | 7.7 |
| Peak memory of one process, sampled every 10 s, MB | 425 |

`make demo` makes 20,000 evaluations on 32 cores, and 200 on one or two. From a fresh clone on 32 idle cores it took 102 s, with installing and compiling (`4ae01fa`, one run).

## The evaluator

Processor time on one core at 16,384 GPUs. Figures are *busy* unless they say otherwise, and the same work then varied by up to a half
from run to run.

**Screens miss their targets:** a mean of 10 ms, and 80 ms for teams 09 and 10. A screen includes the key, cost, all phases
and all failures, and the time of the proposals dropped before it. Each row is the first 1,500 results of one search
(`evaluator CAMPAIGN --evaluations 1500`), textbook builds included. The figures are medians of three runs, with ten searches
at once on an idle machine of 32 cores. The memory includes the search's own.

| Campaign | Mean, ms | Median | 99th percentile | Dropped as `beaten` | Peak, MB (target 500) |
| --- | --- | --- | --- | --- | --- |
| Team 01 | **16** | 10 | 79 | 57 | 373 |
| Team 02 | **17** | 12 | 65 | 123 | 368 |
| Team 03 | **20** | 13 | 87 | 121 | 391 |
| Team 04 | **28** | 19 | 146 | 353 | 386 |
| Team 05 | **19** | 12 | 97 | 49 | 382 |
| Team 06 | **30** | 18 | 143 | 137 | **504** |
| Team 07 | **17** | 5 | 189 | 140 | 399 |
| Team 08 | **32** | 23 | 147 | 96 | 390 |
| A fresh one: `16k.yaml` at 12,288 GPUs | **31** | 15 | 237 | 185 | 416 |

An evaluator also takes 1.2 s to set up all ten campaigns. Alternating between campaigns costs it about 1%.

Wirings from late in a search are dearer: [the whole job](#the-whole-job) has the means of whole campaigns. `late_screens` times 100 frozen ones of each team.

At 256 GPUs the mean is 3.5 ms.

Compare commits on frozen wirings with `replay`. The [journal](screen-rebuilt.md#figures-after-the-rebuild) has the gains over `2b2725a`.

| | Target | Measured | Command |
| --- | --- | --- | --- |
| Memory of an evaluator that works for all ten teams | 500 MB | Over it in 60 of 27,708 steps, and **at most 638 MB**. At most 481 MB between steps. About 140 MB of each is shared with the other evaluators. | `memory DIR --evaluators 3 --seconds 200` |
| The same, on the largest wirings | 500 MB | **502 and 509 MB** in two runs on one ZCube of team 09, and at most 479 MB on 23 other wirings | `peaks` |
| The first `evaluate` on a machine, on one core | 60 s | 49 s, and then 5 s | `fabricsearch evaluate examples/16k.yaml rail-optimized`, with an empty `FABRICSEARCH_CACHE` |

### Re-checks

On one core at 16,384 GPUs, over the first 8 frozen front wirings of each team (`python -m benchmarks.fine --most 8 --processes 10`). The times are
medians of three runs on an idle machine of 32 cores. The shares are of `2b2725a`, which is before the [rebuild](rebuilding-the-fine-stage.md):
each is the product of two comparisons, one of them on a busy machine.

| Team | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Mean, s | 0.93 | 0.30 | 0.96 | 0.31 | 0.66 | 0.76 | 0.18 | 0.93 | 4.7 | 5.9 | 15.6 |
| Share of the time before (target 0.5) | 0.40 | 0.32 | **1.4** | 0.47 | 0.25 | 0.47 | 0.35 | 0.40 | 0.41 | 0.28 | 0.35 |

Peak memory is at most 300 MB, but 445 MB on team 10's largest wiring. [search.md](../docs/search.md#the-re-check) has how many re-checks a campaign makes.

| Case | Time | Peak | `python -m benchmarks.` |
| --- | --- | --- | --- |
| 30 textbook builds at 256 GPUs | 70 ms each | 170 MB | `fine examples/256.yaml --textbook --most 30` |
| 4 at 131,072 GPUs | 10 s each | 0.9 GB | `fine examples/16k.yaml --textbook --most 4 --scale 8` |
| 4 with the most passes allowed | 2.1 s each | 310 MB | `fine benchmarks/most-passes.yaml --textbook --most 4` |
| The four-tier Clos of `slow-wirings` | 22 core-s, with a critical path of 9 s and one run of **6.8 s** | **521 MB** | `pieces CAMPAIGN DESIGN fine` |

### Long scores

The target is 20 s on 1,000 idle cores for each wiring in `benchmarks/slow-wirings/`, and 2 s for any
[piece](../docs/service.md#long-work-is-pieces). **Re-checks and a few screens miss the second, and the first has not been measured on 1,000 cores.**
Each wiring is named after its campaign. On 256 idle cores of 32 machines (`ffa2a88`, one run), team 09's four-port ZCube took **66 s** and team 10's three-port BCube **57 s**.
The folded wiring whose GPUs forward was **stopped unfinished after about 65 s**, and the other four were not run.
In the first rounds on 32 cores (`785265a`), the ZCube's longest piece took 1.7 s and the BCube's **2.4 s**. On a busy machine, a few pieces of the wiring with overlapping planes took up to **6.8 s**.
A search whose front beats them gives each of the other six up in under 2 s.

On one *busy* machine, four agents of three evaluators each re-checked the four-tier Clos in 20 s. With one agent killed meanwhile,
it took 22 s and had the same bits.

```sh
python -m benchmarks.slow_wirings              # each wiring as a user's evaluation, on a deployed cluster
python -m benchmarks.pieces CAMPAIGN DESIGN    # its rounds, longest piece and critical path, in one pool
```

### At 131,072 GPUs

`benchmarks/128k.yaml` is `16k.yaml` at eight times the size, with a fourth tier allowed. Its first 400 screens, from the textbook
builds on, took 0.93 s on average, with a median of 0.14 s and at most 54 s. That search peaked at 1.9 GB (`evaluator CAMPAIGN --evaluations 400`).
With `nic_failover: server`, its rail-optimized wiring
takes 0.36 s and 330 MB. [screen.md](../docs/screen.md#checks) has the checks of
correctness at this size.

## The service

These have real breeders and agents, TLS, and 125 agents of 8 invented evaluators whose screens take 20 ms. Five 8-core virtual
machines were the nodes, with the defaults of `cluster init`, and six more held the agents. They are single runs of `service throughput`, from 7 to 17 s after
submission, before campaigns' lanes were dealt evenly. Such clusters differ by a third in speed. The [journal](busy-cores.md) has each run, and what limits them.

| | Target | Measured |
| --- | --- | --- |
| Results a second, ten campaigns | 40,000 | **23,600 to 35,000** |
| Node time for each | 300 µs | **570 to 740 µs**: nearly half in servers, and a quarter each in breeders and etcd |
| Acknowledgement at those rates, 99th percentile | 150 ms | 124 ms at best, and **1,900 ms** when one partition had too many lanes |
| A 256-GPU campaign of 5,000 beside those ten | 10 s | 7.0 and 8.0 s, and **over 11 s** in that last case |
| Results a second, one campaign (`service table one`, all on one idle machine) | 8,000 | **6,700**. Its breeder is 92% busy. |
| The whole job with invented evaluators, of 37,800 core-seconds (`whole_job`, beside `service agents --heavy`) | | 56 s |
| Synthetic results a second, one campaign (`service flood`, on one *busy* machine) | 20,000 | 19,800 of 20,000 offered, none unanswered |
| One agent keeps 8 sleeping evaluators busy, on screens of 5 ms (`agent --screen-ms 5`, *busy*) | 95% | 96%. The agent itself takes 0.4 of a core. |

### Readers, uploads and other teams

The first two rows are of that smaller job on separate machines, which saved about 8,000 results a second, with readers on two more. The third is of `c25bde6`, with five nodes,
the readers and 14,000 to 17,000 results a second all on one 32-core machine. The rest are from one *busy* machine. Each is one run.

| | Target | Measured | Benchmark |
| --- | --- | --- | --- |
| 400 reads a second of whole fronts and a burst of 300, 99th percentile | 100 ms | **182 ms**, or 155 without the burst. The median is 35 ms, and the longest 346. | `followers`, beside `whole_job` |
| The job beside those reads | Under 5% slower | No slower, but its runs differ by about 5% | The same |
| Fetching only new members, 99th percentile | 100 ms | **309 ms**: 70-140 ms in most seconds, and 799 ms as readers arrive. The job was 13% slower, with the readers' own work on its cores. | `followers --fronts changes`, beside `service throughput --agents 16 --evaluators 26 --evaluations 32000 --screen-s 0.018 --fine-s 0.03` |
| A server beside 150 stalled readers | 500 MB | 272 MB | `readers` |
| Beside 24 uploads of 50 MB | 500 MB | 414 MB. It stores one at a time, and refuses the others within a second. | The same |

These waits follow the machine's load: the [journal](reads.md#where-a-slow-reads-time-went) has quieter and busier runs.

`stalls --workers 3 --evaluations 500` runs a 256-GPU campaign beside another team's load. Alone it took 5.1 s, so a fair share would take 10 s.
The targets are twice that, and 250 ms for its team's requests. Each load was run once.

| Beside | Seconds | Slowest request, ms |
| --- | --- | --- |
| An ordinary 16,384-GPU campaign | 18.8 | 102 |
| Four evaluations of slow wirings | 6.4 | 93 |
| The same, once their campaign is deleted | 5.0 | 55 |
| Four new quotes of a full catalogue, each accepted within 0.5 s | 8.4 | 89 |
| 64 campaigns | 9.7 | 66 |
| A 131,072-GPU campaign | 7.0 | 63 |

[guarantees.md](#recovery-times) has the times to recover from faults.

## Commands and pages

All are *busy*, at 16,384 GPUs. The first three are of 0.3.0, on two cores. DIR is `make demo`'s `out/demo`, whose
results are repeated under made-up keys where more are named.

| | Target | Measured | Command |
| --- | --- | --- | --- |
| `--help` | 0.3 s | 0.17 s | `commands DIR` |
| An export of 65,536 cables | 5 s | 0.8-1.9 s | `pages DIR` |
| `audit` of 100,000 results | | 1.8 s | `commands DIR` |
| `check` | | 1.8 s. With team 09's catalogue at 131,072 GPUs, 4.4 s, or 15 s the first time on a machine. | `fabricsearch check examples/16k.yaml` |
| A new quote has priced 100,000 results again | 30 s | 12 s on three evaluators of a *busy* machine, and it is accepted in 0.1 s. If the floor plan changes, or which cable is cheapest at some length, wirings are built again, which takes longer. | `requote DIR --workers 3 [--new-floor]` |

## Fault runs

### What has been run

Every promise was kept in each of these, on five nodes on one machine. Both commits have the servers, store and search of 0.4.0.
Other work shared the 32 cores, at a load average of 33 to 316, so these runs judge answers and not times.

| Commit | `python -m faults run … --nodes 5` | Results |
| --- | --- | --- |
| 2d51c4f | `processes nodes --seed 1` | 18,420 |
| 2d51c4f | `network disks --seed 2` | 14,522 |
| 2d51c4f | `power --seed 3` | 12,648 |
| 2d51c4f | `members storm --seed 4` | 11,394 |
| 2d51c4f | `slow clocks --seed 6` | 10,055 |
| 2d51c4f | `hound_breeders --budget 2500 --workers 4 --seed 7` | 25,501 |
| 1d09780 | `power_minority split kill_worker kill_breeders power_all storm --seed 5`, with real agents | 9,159 |
| 1d09780 | `calm --seed 8`, with real agents | 2,015 |
| 1d09780 | `pieces --real-agents --workers 3 --teams 3 --budget 60 --seed 10` | 14,440 |
| 1d09780 | `split isolate pause_minority kill_owner pause_owner kill_breeders shatter old_disk storm --servers 3 --partitions 4 --teams 5 --endless 2 --watchers 4 --seed 11` | 9,120 |

Real agents mean `--real-agents --workers 3 --campaign examples/256.yaml`. The [simulation](../docs/service.md#the-simulation) passed all of its
first 10,000 seeds on 4de327f. The runs at full size and on separate machines, under [Recovery times](#recovery-times), are of earlier code
and have not been repeated. The [journal](fault-testing.md#the-second-check-of-040) lists the other runs.

## Recovery times

Saving has resumed once the last partition in use, and the last of ten campaigns, has saved work that was
begun after the event. If a campaign falls silent for a second within 8 s of the service's first such save,
the end of that silence counts. Others resume sooner, and in most minority faults some never stop. The targets
are 5 s after a node's death, and 15 s after the needed nodes are back. A rebooted or emptied node should vote within 15 s
with 1 GiB stored, and within 30 s with 200 campaigns.

### At peak load on separate machines

Five nodes and three load machines, all 8-core virtual machines, over TLS with etcd 3.4.23. 125 real agents with waiting
evaluators saved about 14,000 results a second, beside 400 reads a second of which 5% were fronts. The network goes through tunnels, which use
the nodes' cores. A rebooted node was away for 30 s, and others started 2 to 9 s after they lost power, with nothing in the page cache. Each figure is from one fault, and misses are in bold.

| Seconds until every campaign saves | Target | 1 GiB stored: ten large campaigns | And an eleventh team's ten small ones | 200 campaigns, 4.7 GB: ten large ones |
| --- | --- | --- | --- | --- |
| A node loses power | 5 | **5.7** as the leader, **5.6** | **8.6**, **7.6** | 4.7, 2.5 |
| A disk becomes slow | 5 | Under 1 | 1.1 | |
| A node is cut off, beside the slow disk | 5 | 2.7 | 3.0 | |
| A node is paused, likewise | 5 | Under 1 | 3.7 | |
| Three start after losing power, likewise | 15 | 10.1 | **17.4** | |
| All start after losing power | 15 | 13.2 | **20.4** | **23** |

A loss of power is timed from the request for it, which took 1.1 s. The small campaigns share one team's evaluators, and their figure is the end of the last silence of 1 s or more
that began during the takeover. So it is strict: after the leader's loss, none was silent for over 1.5 s.

| Seconds until a node votes | 1 GiB stored: target 15 | 200 campaigns: target 30 |
| --- | --- | --- |
| Rebooted, at peak load | **19.8** | 23.2 |
| Emptied, at peak load | **17.8** | **45.3** |
| After an outage, as one of the bare majority | 4.1 to 4.9 | 14.1 to 14.9 |
| The fourth | 12.0, and 13.9 beside the slow disk | **30.9** |
| The fifth | **15.9** | **Over 34**, when the run ended |

The first column is of commit ce484ad, which fetched the peer's log last. That took 4.3 s of the 19.8. The second column fetches it beside the values, as nodes now do, and waited 0.5 s for it.

| Limit | Seen |
| --- | --- |
| A node with a slow disk does not keep up with this load | At 20 operations a second it gave up its vote after 20 s, and voted 13 s after its disk was quick again. |
| With fewer than five voters, a voter that has fallen behind waits for the leader's copy | Beside the slow disk, the node that was cut off for 10 s served 27 s after its links came back. |
| etcd is slow to open a large file | After an outage with 200 campaigns, that was 13 s of the 23. |
| New breeders are slow on busy nodes | After an outage with 1 GiB, every partition saved within 5.4 and 8.5 s, and the last campaign 12 s later. |

The [journal](fetching-what-is-lacking.md) has the causes, and the alternatives.

```sh
python -m benchmarks.busy_day stock --data prod --campaigns 46
python -m benchmarks.busy_day agents --data prod --out records --agents 62    # on each of two machines
python -m benchmarks.busy_day clients --data prod --out records --seconds 350
python -m faults check records --skew-s 0.1                                   # with Fault lines in records/faults/
python -m benchmarks.busy_day figures --out records
```

With 1 GiB the faults came 30 to 52 s apart: the leader lost power, a disk was slow, a node was cut off, one was paused, three lost power, one
restarted empty, and all lost power. The disk stayed slow until after the three were back. The checker held the eleventh team's 301,459 results against every promise
but `private`, and all were kept. The run with 200 campaigns was not checked.

### On one machine

The times below are of commit 1bd9be9, with etcd 3.4.23, on one idle AMD EPYC virtual machine of 32 cores. Each is from one
fault. They leave out a real network's delay and a machine's boot, and programs start from a warm cache.

#### At full size

Five nodes, each with its own network namespace and file system. Ten campaigns held 101,000 to 148,000 results each,
while three more teams ran short ones. Recording workers held 208 tasks at once and saved about 1,300 results a second,
near the rate of 208 real evaluators at 16,384 GPUs. The run takes 14 minutes, and about 10 GB each of disk and of the checker's memory.

```sh
python -m faults run power_follower power_minority split power_and_disk power_all isolate \
    power_minority power_while_rejoining power_all --nodes 5 --servers 5 --workers 26 --slots 8 \
    --teams 13 --endless 10 --fill 100000 --hold-s 12 --out out/full
```

| Seconds until | All partitions save | All campaigns save | Each has a quarter of its rate |
| --- | --- | --- | --- |
| The node with most breeders loses power | 0.7 | 2.3 | 2.9 |
| The leader and another lose power, twice | 3.4, 4.2 | 2.6, 4.3 | 3.3, 4.8 |
| The leader loses power, and its disk is replaced | 3.4 | 3.2 | 3.7 |
| The leader and another are cut from their peers | 2.4 | 1.0 | 2.7 |
| They are cut from everything | 3.7 | 3.5 | 4.0 |
| All start after losing power, twice | 8.4, 9.7 | 8.0, 8.8 | 8.9, 9.9 |
| The same, with one in the middle of rejoining | 9.5 | 7.5 | 9.7 |

Both targets are met. After one total loss of power, four campaigns ran at about half of their rate for over 20 s.

#### Other faults

With about 2,000 results a campaign:

```sh
python -m faults run pause_owner pause_breeders kill_follower kill_minority pause_minority isolate \
    block_calls shatter kill_majority reboot_all_with_old_disk \
    --endless 10 --hold-s 6 --nodes 5 --out out/times
```

| Seconds until all partitions / all campaigns save | 3 nodes | 5 nodes |
| --- | --- | --- |
| A follower's node is killed | 2.8 / 2.7 | 2.6 / 2.8 |
| The leader's minority is killed | 3.3 / 3.6 | 3.1 / 3.4 |
| It is paused | 3.4 / 3.5 | 3.8 / 3.6 |
| It is cut off from everything | 2.9 / 3.5 | 3.3 / 3.4 |
| It cannot open connections | 3.8 / 3.8 | 4.2 / 4.1 |
| One server is paused | 2.9 / 2.7 | 2.5 / 2.7 |
| A node's breeders are paused | 0.8 / 2.6 | 0.7 / 2.3 |
| All links come back | 1.2 / 1.3 | 1.3 / 1.2 |
| A killed majority is started | 2.6 / 2.9 | 2.5 / 2.8 |
| All nodes boot, one on an old disk | 5.3 / 5.3 | 4.4 / 4.4 |

#### Too few cores

A cluster that is short of processor time slows down and goes on saving, but **misses the targets**. With four
five-node clusters and their loads on ten cores, partitions took up to 6.5 s after a minority was lost. Five nodes
and their load on one core saved about 40 results a second. To see that, run
`taskset -c 0 python -m faults run kill_minority --nodes 5 --out out/starved`.

#### Killing workers

The target is that a worker killed every 10 s adds under 10% to the time of ten campaigns. It added 6% on average,
with a standard error of 5 points, so the target is met but not by a clear margin. Each of eight pairs of runs had
8 cores, and each victim was restarted after a second.

| | Mean | Range | Computed twice, of about 7,000 |
| --- | --- | --- | --- |
| `calm` | 41.0 s | 37.6 to 44.0 s | 0 |
| `keep_killing_workers` | 43.7 s | 40.3 to 51.1 s | 3 to 6 |

```sh
taskset -c 0-7 python -m faults run keep_killing_workers --real-agents --workers 6 \
    --campaign examples/256.yaml --budget 600 --out out/kills
```

With `--real-agents`, `calm` also checks `no_waste`.

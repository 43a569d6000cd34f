# Checking the promises from outside

## The problem

The deterministic simulation covers the state machines, but it shares their author's beliefs, and
stands in for etcd, the supervisor, TLS and sockets. The prototype had already shown that the worst
loss sits in exactly those parts: plain etcd lost 100 of 100 acknowledged writes to one old disk,
with no alarm. So a second check had to see only what users and workers see.

The checker and the recording worker were written from the docs, before any of the service's source
was opened. The source was read afterwards, to plant bugs. The docs sufficed but for one wrong guess:
a lease is named by a string, and not a number.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What is the truth? | Search for a linearization; read etcd directly; read the final log through the API | The final log. Positions already give the order, so nothing need be searched for, and reading etcd would share the layout with the service. A loss cannot hide there, since every acknowledgement must be found in it, and every row in it must trace to a recorded submission. |
| How are links cut? | A TCP proxy on each link; network namespaces | Namespaces, with `ip rule ... blackhole` in a router. Nodes keep their real addresses and certificates, packets vanish as they really do, and TCP's back-off after a heal is real. A proxy acknowledges bytes that it then drops. A user namespace needs no privileges, and a PID namespace leaves no stray process. |
| Which workers? | Real agents; invented scores | Both, in separate runs: an invented key means nothing to a real agent's re-check. Invented scores cost no processor time and allow hostile traffic. Real agents have the retry logic that users run, so a relay records them. |
| How long does a fault last? | A fixed time; until something is seen | Until every partition has saved work begun after the fault, or a 503 has been seen. That proves that the takeover happened, on a machine of any speed. The runs passed at a load average of 120 on 32 cores. |
| How long is a campaign? | One long one; many short ones | 150 evaluations, replaced as they end, so that submission, `done`, repacking and extension all meet faults. Timing uses endless ones, since a campaign's start would look like an outage. |
| When has saving resumed? | The first acknowledgement; the last partition's and campaign's | The last. In most minority faults some partition never stops, so the first acknowledgement would report zero. Work claimed within 0.5 s of the fault does not count, since it may have been leased before. |

If a score depended only on its key, a second save of that key would look like the first. So rival
attempts submit a cost that is higher by one, and the checker sees whose result stood.

A dropped packet in one direction soon stops a TCP connection in both. So there are two one-way
faults: packets lost, and connections that can be opened from only one side. The second is the harder
one for etcd, whose members each dial the streams on which they listen.

## The planted bugs

Each is a patch around the store in the running servers, loaded through `sitecustomize`, under one
partition of the network. The product has no switch for them.

| Bug | Promises reported broken |
| --- | --- |
| Acknowledge, then commit | `durable`, `saved_once`, `fresh_reads`, `refuses` |
| No guard on the partition's head | `durable`, `stored_score`, `exact_fronts`, `fresh_reads`, `whole_streams` |
| An unknown outcome is taken for success | `durable`, `saved_once`, `fresh_reads`, `refuses` |
| Half of the lanes are read at a later revision | `exact_fronts` (169 reports from 237 fronts), `fresh_reads`, `whole_streams` |

The last is mostly caught by a front's `saved` count and not by its members: a missed result is
usually dominated anyway.

## What it found

- **Takeovers slowed down for a node that failed repeatedly.** A server's allowance doubled whenever
  it came back, which was meant for overload but also followed a real partition. Four partitions in a
  row stopped saving for 3.7, 6.0, 8.9 and 14.6 s. Now only a server that was barely late gets longer.
- **A healthy node answered 503 for ever.** While a node starts, its supervisor answers on the
  servers' ports. It gave the ports up but kept its open connections, so a client with a pool got
  1,288 refusals in two minutes, with an empty reason. It showed once, on five nodes under heavy
  load. The stand-in now closes each connection, and that run stays in CI unchanged.
- **A false alarm of the harness's own.** After that stall it stopped the teams, one of them in the
  middle of a submission, and reported that campaign's results as lost because it never read its log.
  It now takes the campaigns from the service's list and cancels them first.
- **A stall that was the load's fault.** One run with real agents waited 120 s in vain for all
  partitions to save. With a budget of 40, each campaign scored little but the textbook designs, whose
  keys are the same every time: a like run had 375 distinct keys in 3,931 results, and two partitions
  got 0.7% each. Now three campaigns in four start without them. The waits and limits are unchanged.
- **A planted bug may stall the service.** The test of planted bugs at first demanded that the run
  keep `resumes`, to be sure that its evidence was not a half-read log. It now demands complete final
  logs directly. The early acknowledgement was also unbounded, and now runs one commit behind.
- **Campaigns resume later than partitions**, by 2 to 7 s at 15,000 results each, while the new breeder
  starts and replays the log. Timing only the partitions would have shown every target as met.

Fourteen storms of twenty overlapping faults, on idle machines, broke no promise.

## A second reading

The harness, and three tests that had been replaced after they failed, were read again by a model that
had written none of them.

| Replaced | As strict? |
| --- | --- |
| The planted bugs' demand for `resumes` | Yes, for its purpose. The false alarm that it guarded against needs a missing final log, which the test now rules out directly. |
| The load without textbook designs | Yes. No wait, limit or check changed, and more distinct keys are saved. |
| The simulated takeover, "a commit from every partition between 4.4 and 5 s" | The old test was wrong: in three seeds of six, a partition or a campaign was idle in that window while results were saved at the full rate, as workers caught up on the others. But the new one would pass a partition that saved once and stuck, so it now demands that all go on saving. |
| CI's selection of faults | No. It had dropped eight faults to save time, among them the only calls-only partition. They are back, for about 100 s of a process's time. |

The harness itself takes under a tenth of a run's processor time: etcd takes 40%, the servers 30%, the
supervisors 11% and breeders' start-up 8%. The waste was elsewhere. With `PYTHONDONTWRITEBYTECODE` set and
packages installed uncompiled, each of hundreds of processes compiled its libraries again, which
up to tripled the cost of an import.

Archiving was the promise most worth adding, since it is the one command that drops results. The
download before it serves as the campaign's final log, so a result that is acknowledged and then
archived unseen breaks `durable` with no new check. Readers keep evaluating meanwhile, and the
service did answer "has results after position N" in those races. A campaign is deleted only if all of
its submissions were answered: one that arrives after the deletion rightly makes a new campaign.

It found a wrong answer, in two of three runs of five nodes on two cores, and in none on faster
machines. A server that was recovering from a partition took 5 s over a lookup, the campaign was archived
meanwhile, and the server answered 404 for a saved result. One of its two ways to search checked again
for an archiving after a miss, and the other did not. Now both do, and a simulated test forces the race.

### Starvation

Pinned to two cores, two clusters side by side stalled: they saved in bursts, and a restarted server
failed its health check for 120 s. Nothing was lost. Most refusals were timeouts of the store's probe,
which allows as little as 0.13 s for a new TLS connection and drops it when it is late, so the guess was
a storm of handshakes that fed itself. Each row ran on three otherwise idle machines, and was read after about 90 s:

| On two cores | Faults endured by a five-node cluster | Results saved |
| --- | --- | --- |
| Two clusters | 0 or 1 | 138 to 864 |
| The same, with a whole deadline for a probe after 2.5 s of failures | 0 or 1 | 177 to 800 |
| The same, with one shared probe a member, which outlives its callers | 0 or 1 | 250 to 1,831 |
| The same, with both | 0 or 1 | 227 to 1,075 |
| One cluster | 3 to 5 | 4,923 to 6,003 |

Neither change mended it, so the store stayed as it was, and the tests now take turns where they would
have under two cores each. Their limits and loads are unchanged. The cause is not settled: half of the
processor time gave a tenth of the results, so some retry does feed itself, and that is worth finding.
It was found later, and the turns were removed: see [overload.md](overload.md).

### Total power loss

On separate machines the last campaign took 16.1 and 18.5 s to save again. The logs showed servers that
were started only once etcd had a leader, campaigns left for seconds to a late server that still
believed their dead owner alive, and second breeders that started cold. Now servers start beside etcd,
anyone may take a campaign that stays vacant, and two breeders are kept ready. With eleven times the
evaluators and larger fabrics it took 17.0 and 16.6 s, so the target of 15 s is still missed. The first
save came at 7 s and not 9. [overload.md](overload.md) traces the rest.

The 12% that worker kills seemed to add came from an overloaded machine: on an idle one it was 0% and -2%.

### Changing the members

The harness now removes, replaces and adds nodes under load, with the operator's commands. It found
nothing. One run did break `refuses`, with 409 for a repeated `Idempotency-Key`: the checkout had been
updated under it, and restarted servers filled in a new default. Long runs need a copy of the source.

## A third reading

Readers had begun to answer from checkpoints and from the breeder's view, chunks were packed by field,
long scores were split, and slow wirings were put off. The promises were listed again from the docs, and
five that a client can see had no check.

| New check | Why it was worth having |
| --- | --- |
| `exact_counts` | A status was only bounded from both sides. Counts that start from a checkpoint could be off by a batch and pass. |
| Marked results, and ended campaigns in the list, in `fresh_reads` | Both have their own paths, through summaries and progress notes. |
| `nothing_left_out` | A wiring that is put off is in no log, so a breeder's death could drop it unseen. Recording workers now put 3% off. The check starts from what a status has named, since a report has no acknowledgement. |
| `private` | Reads of the store are now merged, and a token's check is one of them. |
| `same_scores` | `genuine` excuses a disagreement between workers, which is what a wrongly split score would be. Ten campaigns on one catalogue score many keys more than once, so the comparison costs nothing. |

Campaigns of 150 results never reach a packed chunk of 64 a lane, or a checkpoint at 50,000. So one run
has a single endless campaign and four servers a node, of which some own no partition.

An upper bound on `repeated` was left out: a grant that a dying worker never hears is counted by the
server and missing from the record.

**The 409 was a real fault**, and not only an effect of a changing checkout. The server compared a retry
with the first submission after filling in defaults. A cluster that was restarted with one more default
refused the very same bytes as "a different campaign", and a user who then chose a new key would have had
two campaigns. It now compares what was sent.

| Changed test | As strict? |
| --- | --- |
| No more turns on small machines | Stricter. |
| The deleted test of the store's deadline | Yes. Its two properties, giving a lost call up soon and waiting for a slow one, are now asserted of the whole client in `test_overload.py`. |
| Two breeder processes and not three | Yes. The count only proves that the fault hit something, and it still hits every one. |
| A damaged batch is read through a fresh server | Yes. The breeder's server had read the batch whole, so its answer was right. |
| The fairness test with long tasks | Yes. On the code before its mend it fails, with 1.33 times a share against a limit of 1.1. The version that it replaced was never committed. |
| `members` in the harness | It adds faults, and changes no wait, limit or seed. |
| Another wiring in the schema's test, and in the two tests of giving a screen up | Yes. The old ones no longer reach the code under test: the first is a wiring that the search finds, and the second is now scored exactly without being given up. |
| The fairness benchmark waits 30 s and not 10 | **No.** It leaves out the seconds in which the large team got 0.40 of its share. That is below the limit of 1.2, and the page of figures now gives both. |

### One seed in 10,000

Seed 5895 counted a repeat with no fault at all. A partition moved, and the worker sent its claim to the
new owner too, which held it back for its first 0.6 s. The old owner's `go` arrived, the wiring proved to
be over a limit, and the worker's release overtook the waiting claim. The claim was then granted to nobody,
blocked its key for 5 s, and counted as lost work. A release now withdraws a claim that waits.

### The figure for campaigns was too kind

With 208 real evaluators, the checker said that all campaigns saved again 1.3 s after a node lost power.
A count of saves by second showed three of them at almost nothing until 9 s. Workers hold tasks, and a
deposed breeder goes on leasing, so "the first save of work claimed after the fault" came *before* the
silence. Timing to the end of the silence turned 0.6, 1.3 and 1.3 s into 8.5, 9.9 and 7.5 s, and the
targets from met to missed. The earlier 1.0 to 1.7 s on separate machines were measured the old way.

The takeover itself comes at 2 to 3 s. The rest is the new breeder's replay. For 50,000 results the search
needs 1.5 s of processor time, and 0.5 s to import; the server's reading and unpacking of each page take
turns with that, and were not timed alone. It is not mended. Overlapping the two cannot reach 5 s at
100,000 results, so it needs a checkpoint of the search, or leasing from the front before the replay ends.

### On separate machines, before bookmarks

Commit d5fce69, on five nodes with the default settings and 208 real evaluators on 26 more machines, all of 8 cores. The load
was `load --campaign examples/16k.yaml --teams 13 --endless 10 --budget 300 --seconds 400`. It saved 616,534 results and kept
every promise. Each power loss dropped unsynced writes, and campaigns held 30,000 to 50,000 results.

| Seconds until saving in | All partitions | All campaigns |
| --- | --- | --- |
| A node loses power | 3.6 | **10.9** |
| Another does, and its disk is replaced | 3.4 | **9.9** |
| A node vanishes from the network | 3.5 | **6.9** |
| Two nodes are cut from their peers | 3.1 | **8.5** |
| Two are cut off in one direction | 3.7 | **7.5** |
| A worker machine loses power | 0.7 | 0.6 |
| The links come back after no majority | 1.5 | 1.2 |
| All start after losing power, one of them in the middle of rejoining | 14.9 | **23.0** |

These misses led to [bookmarks](taking-over-a-search.md). The run has not been repeated on separate machines since.

## The check of 0.3.0

A model that did not open the service's source listed the promises again from the docs, and read each change to the harness since 0.2.0.

| Gap | Now |
| --- | --- |
| A `done` that said `exhausted` was excused any budget. A breeder that ran out of a bookmark's children and gave up would have passed. | It fails if another campaign of that hardware found twice as much. |
| An evaluation had only to be the same each time, and in the log. Another wiring's result would have passed. | It must have the key and stage that were asked for. |
| Nothing read an input back. | `same_input` |
| No worker ever sent a result that must be refused. | A tenth of the keys are first sent with another simulator's name, or a score that is missing or out of range. These stay out of the record, so a saved one breaks `genuine`. |
| A silence counted only if it began within 8 s of the event. After a total loss of power the first save comes at about 7 s, so a campaign could save once and stop unseen. | The 8 s run from the first save, and the longest later silence is printed. At full size that was 1.6 s. |

None of them found a fault in the service.

| Change | As strict? |
| --- | --- |
| The final read gets more time (52aece0) | **No.** It followed a full-size run that never reached its verdict, but it added a second for each 2,000 results to every run's 120 s, CI's too. Runs of under 240,000 results have 120 s again. A final download now fails after 15 s of silence, and not 15 s in all. That stays: such a request was always repeated, and a long log could otherwise never be read. No check of an answer changed. |
| Fault runs get two cores each (1a0fd61) | **No.** No limit, load or seed changed, but it brings back the turns that had hidden the stall under starvation, and CI no longer meets that case by chance. So it was run on purpose: two five-node clusters on two cores each endured CI's five faults, at about 31 results a second, and kept every promise. |
| Large campaigns' workers submit only to past and present owners, and their scores do not tie (3a1087d) | Milder, but only from 5,000 results a campaign, which no test reaches. Ties, and submissions to servers that never owned a partition, are tested only on small campaigns. |
| A loss of power is timed from the cut (db2992c) | Stricter. |
| `--slots` (4051c5c) | Yes. The default is the old constant. |
| The checker's quicker counts, and a CRC-32 for a row's digest | Yes. The counts are the same sums by bisection, and the digest had 32 bits before. |
| A restored cluster has the run's number of servers, and not seven a node | Yes. The same backup is read and checked, 48 s sooner. |

### One stall

A run of `slow` broke `resumes`: with 25 ms and 2% loss, some partition saved nothing for 120 s. It ran at the lowest priority
on cores that others filled, at a load average of up to 94, and the supervisors heard from no peer for about 35 s at a time. The delayed packets
pass through the harness's own process, so the likely cause is that this was starved. That is not proven, and the run was ended before its final
read. On three cores of its own the same seed resumed in 2.1 s, and in 7.0 s with four clusters on ten cores.

### What cores do to the times

| Five nodes, seconds until all campaigns save | A minority is lost | All lose power |
| --- | --- | --- |
| 3 shared cores, 25,000 results a campaign | 5.3 to 10.1 | 15.7 |
| The same cores, ten servers, 5,000 to 7,000 results | 8.8 to 10.8 | 20.7 to 22.3 |
| 32 idle cores, 25 servers, 101,000 to 148,000 results | 1.0 to 4.3 | 7.5 to 8.8 |

So the log's size no longer decides, and the processor does. The first two rows are also too harsh: at under ten results a second a campaign,
gaps of a second come by chance and count as silences. The time to a quarter of the rate has the same weakness. It gave 7.6 to 9.9 s for seven
of the twenty small faults, which are mended after 6 s, so the docs give it only at full size.

The rehearsal that had not reached its verdict made the full size look costly. It took 2 minutes to fill, 6 for the faults and 5 to read and check,
and left a record of 2.3 GB.

### Killing workers, again

Two pairs of runs had given 0% and -2%. Eight pairs gave -8% to +32%, and 6% on average, so two were too few to say. Noise
from other work is larger still: two more pairs beside a busy machine gave +3% and +38%. With only three agents on three shared cores, where a
victim is a third of the workers and starts again on their time, four pairs gave +4%, +13%, +29% and +71%, and the calm runs alone ranged from 51 to 70 s.

### Runs before 0.4.0

Every promise was kept in each, on five nodes. Commit 1bd9be9 has the service of 0.3.0.

| Commit | Where | Faults | Results |
| --- | --- | --- | --- |
| 1bd9be9 | One machine | [Nine, at full size](figures-of-0.4.0.md#at-full-size) | 1,475,294 |
| The same source | One machine | Every group once, in four runs | 38,528 |
| The same source | One machine | `hound_breeders --budget 5000 --workers 4` | 52,122 |
| The same source | One machine, 8 real agents on `examples/256.yaml` | `power_minority split power_and_disk power_all kill_breeders storm` | 9,211 |
| 87b1391, the source of 0.3.0 | One machine | The last three rows again, with the same seeds | 102,853 |
| Just before 897c586 | Five machines, and 125 agents on two more | [Seven, at peak load](figures-of-0.4.0.md#at-peak-load-on-separate-machines) | 473,989 |

## The check of 0.4.0

A model that wrote none of the code listed the promises from the docs and the changelog, and held them against the checker.

| Gap | Now |
| --- | --- |
| No client repeated a submission after a deletion, and a second campaign would have passed, since the first was no longer listed. | Every deleted campaign is submitted again, and `one_campaign` counts every id that a key ever had. |
| Only real agents reused results. Nothing checked that reuse comes first, or that the earlier campaign waits for it. | Recording workers reuse too. Half of the earlier campaigns are archived at once, and `reuses` checks the order. |
| A restored cluster was only read. | It works on, and `restored` checks its positions and a reader that comes back. |
| The client merged a front's changes by dropping all that was dominated, a dominated new member too. | Every new member stays, so `exact_fronts` sees it. |
| `baselines` compared only the number of builds named as beaten. | It compares their families. |

The five main runs on 61c4bcf had 47 new quotes with 10,521 reused results, 27 early archivings, 42 retries after a deletion and 10 restored campaigns.
Lost pieces stay outside the record: the runs' wirings are too small to be divided.

### Every run

None found a fault in the service. The five main runs are those of seeds 1 to 5 in [guarantees.md](figures-of-0.4.0.md#what-has-been-run).

| Source | Load average, of 32 cores | Runs | Verdict |
| --- | --- | --- | --- |
| c5e569a | 38 to 167 | The five, side by side, with the old harness | Three kept every promise. `processes nodes` broke `nothing_left_out`, and `network disks` broke `refuses`. |
| The same, with the new harness half made | About 150 | A backup and four kills, on three nodes | Broke `nothing_left_out` and `baselines` |
| Just before dc25928 | 33 to 65 | The five | Kept, 49,673 results |
| 6d158a4 | 24 to 38 | The real agents' run, `isolate` twice with `--endless 10`, and three in guarantees.md | Kept |
| 61c4bcf | 17 to 78 | The five | Kept |

Both kinds of alarm were the harness's own, and no check of the service's answers was loosened for them.

- The recording worker gave up a wiring that only tied with a rival, and a tie belongs on the front. Every flagged wiring was an exact tie.
  A real agent needs a margin in step time, so it cannot do this. The recording worker now keeps ties.
- A worker's own note that it gave a wiring up was typed as an exchange with a server. Just after that server was cut off, it counted as a success without a majority.
  The same record passes now that the note is no exchange.

With short campaigns, "saving in all partitions" once took 15.0 s after a minority was cut off, and once 18.3 s after one was paused. The late partitions
had no search to save: their campaigns were already done, or were created only later. With `--endless 10`, the cut took 3.1 and 3.7 s. At a load average of about 160, `block_calls` gave 41.9 s, which was
not looked into. It gave 4.5 and 4.6 s afterwards.

### Changes to tests

| Change | As strict? |
| --- | --- |
| Commits that land again | Stricter: every transaction, compared after each one, and every place that writes. Waiting for commits in flight only fixes what is compared with. |
| A planted bug must break its promise on one of 99 seeds | Stricter. Any exception on one of those seeds used to do. |
| A deletion in a full store may leave `r/` | It allowed any number. Now exactly the deleted campaign's request. |
| Stored keys under `~` are passed over | **No.** Now only `~spare/` and `~retired/` are. |
| `complete`, `baselines` and `nothing_left_out` | As the new promises say, but the simulation used the full tolerances near the fastest, and took a failed re-check for a match. Both are mended. It let a tie count as beaten until 0.5.0. |
| The front of 700 members | **No.** It had moved to the screen. Its members are now too far apart to match, so the fine front has 700 again. |
| The storm drops to 125 callers a server once the node votes | Yes, that is the stated load. All 875 call until then. |
| Paces within 1e-10, where they had the same bits | **No.** Of 2,000 cases 1,988 have the same bits, and the worst differs by 3e-13. The bound is now a last bit, or 1e-12 with weights that nearly tie. |
| The pool may report two interruptions after its template dies, and not one | Slightly looser. It must still end with an answer, and blame no task. Since [mended](bugs/one-death-interrupts-two-steps.md), and the test allows one. |
| The simulation pre-empts a holder's steps at a twentieth of the rate | Milder for each step, of which a holder has many. Holders' deaths have tests of their own. |
| A wiring that hangs may hold its campaign for 380 s, where it was 78 s | **Looser, because the service is slower here.** It makes three tries of 60 s, and twice that for a piece. Since [mended](pieces.md#one-limit), and the bound is back. |

## The second check of 0.4.0

Since the first, servers had begun to glance at the store, to read busy fronts at mirrors and to keep copies of them, and to answer a page's
polls from the last page. Joining nodes had begun to fetch. A model that wrote none of this extended the harness from the docs and from what passes on the wire.

| Gap | Now | Shown to bite by |
| --- | --- | --- |
| No run divided a score. | The `pieces` faults. The relay records each note, so a fault hits a helper that has a piece at work, or its holder. | In each run, all seven evaluations at each stage had the step time that one process computes with no service. |
| Every server of every run had a partition, so none was a mirror, and few reads came within 0.1 s of each other. | `--partitions` and `--watchers` | Servers that commit nothing were made to miss half of their reads of the log, and no client asked a server to answer by itself. 80 of 1,075 fronts were then stale. |
| The docs' promises said that only the list of campaigns may lag, but a page's polls now do. | `true_pages` | With a page kept for 6 s, 11 of 52 polls broke it. |
| A revoked token had only ever been refused, so a copy kept under a token could not show. | Half of the tokens open the campaign first. | |
| The recording worker handed a wiring back only if there was no front. | It does so whenever the task has a `most_s`, so a limit on a search's last proposals would break `nothing_left_out`. | |

### Its runs

The ten runs are those of [guarantees.md](figures-of-0.4.0.md#what-has-been-run), with the same seeds each time. Every run that came to its end kept every promise.

| Source | Load average, of 32 cores | Runs | Results |
| --- | --- | --- | --- |
| b72930d | 49 to 194 | Seeds 1 to 4 with the old harness, and 10 and 11 without pages | 77,653 |
| a66c9d2 | 100 to 195 | Seeds 1, 4 and 5. Those of 2, 3 and 11 were ended after two minutes with no verdict, since the nodes' code had changed. | 30,520 |
| 37ad05d | 130 to 224 | Seeds 2, 3, 10 and 11 | 44,685 |
| 2d51c4f | 35 to 316 | All ten | 116,122 |
| 1d09780, with changes to the fabric and the screen | 33 to 71 | Seeds 5, 8, 10 and 11 | 34,734 |

On 2d51c4f nodes joined on fetched data 41 times, and none needed the leader's copy or found that its data differed. But no fetch that was looked at passed 2 MB.

One trial of the page's polls broke `refuses`, with 55 answers of 500. Invented results had no `switches`, which a page prints and a real worker always
sends. 0.3.0's page prints it too. Invented results now have their totals, and the service is unchanged: it still saves a result without them.

The logs showed one fault that no promise covers. A node that had been removed ended with a traceback, since its error now came from within two task groups.

### Changed tests, since 9921ead

| Change | As strict? |
| --- | --- |
| A paused process is waited for, in the tests and in the harness | Stricter: the fault is now in force when the test goes on. The pool's test of a lost helper had the same race, and now waits too. |
| The shared refresh | **No.** A caller that came during a refresh and did not wait at all passed. Mended, and that bug now fails it. |
| Random jobs with context parallelism and sharded weights | **No.** Only a quarter of the hundred were still plain. There are now a hundred plain ones, and a hundred more. Sharded jobs are compared only where all their sends have one rate. |
| The check of the bounds | **No.** It compared one wiring in twenty with its score without rivals, and now compares each again. It still leaves out wirings of over 5 s, unless `--most-s` is raised. |
| Joining beside a hung peer, and the refusal of another cluster's log | **No.** The first no longer met the leader's copy, and the second went with the code that made it. Both have tests again. The other cases of inheriting moved to `test_fetching.py`. |
| A textbook ZCube is among under 2,500 regular wirings at 16,384 GPUs | **Looser, because the search is.** The test that replaced it passed by its seed: six seeds drew one after 2,508 to 27,483 draws, or in two cases not in 30,000. It now asserts crossing tiers on six seeds. Textbook builds are still screened by default. |
| The margin for giving up, from 4% to at most 2% | As the product now has it, and pinned from the near side within 1%. A margin that was a tenth too small failed it, and so did a bound that was 0.01% too high. The screen's front cannot lose by the change, but the fine front may. |
| A wiring may be handed back beside rivals, if the task has a limit | Yes. `nothing_left_out` now checks that no wiring is lost by it. |
| The screen's twin fits its job to the wiring | Yes. Both sides use the job that the evaluator uses, and every pace is still the twin's own. A leaf that is never failed is caught. A switch without GPUs that is missed by under 2% is not caught by its 26 seeds, but is by `test_racks_and_pods.py`. |
| The bound on a hang | Stricter: 78 and 72 s from the hang, where it was 380 and 200 s. |
| The cheapest and most resilient finalists | Yes, for the new rule, which the changelog gives: they are exact among wirings within 1.25 times the fastest step. |
| The verdicts' tests leave the firmness trials out | Yes. No assertion changed, and the trials have their own tests. |
| The test of a full store allows for a missed turn | Yes. A full store now also needs its alarm, and each node must still defragment exactly once for a deletion. |
| The cover's twin, the successor's first 600 screens, 600 draws in place of 300, two children at Ctrl-C, and detours read from their list | Yes. Each follows its code, and asserts what it did. |
| The simulated store's glances | Stricter: they lag by up to 30 revisions. A server that is cut off gets no glance there, so only the runs above meet that case. |
| The new test of lost servers under `port`, on more than three planes | One-sided, because the product differs from its twin. With eleven planes, 2 of 25 switches lose 7 servers where the twin and the docs' rule give 5. The earlier code gives the same numbers, so this is old, errs towards less resilience, and is not mended. |

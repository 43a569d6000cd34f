# Marking before acknowledging

## The problem

A node's mark, in memory, says how far its log has come, and a disk behind it may not vote. The mark followed etcd by up to 0.1 s. So a volume that went back to
[a snapshot of that last moment](bugs/snapshot-of-the-last-moment-passes.md) passed as current, and with the write's other holder down, an acknowledged campaign was gone.
The bug stayed open because etcd has no hook before it confirms. That was the wrong place to look: the acknowledgement is ours, and can wait.

The mark also held no term. A longer log of an earlier term passed it, so the window could be wider than 0.1 s.

## The rule

`EtcdStore` returns no commit, read or glance until a majority's marks cover its revision. Every later majority then has a member that holds the write or fails its mark.

**The marks must be of the answer's own term.** The first design compared revisions alone. But A and B may hold a write, A die, B go back before it has marked, and B and C
give that revision to another write, all while a server waits. Their marks would then "cover" a write that is lost. Within one term all members apply one leader's log,
so a mark of the same term is exact. If a later term comes first, a read is made again and a commit's outcome is unknown, as it already is at any change of leader.
etcd's status suits this: it reads the revision before the committed position, and its term is that of the last entry applied.

**Each answer names the voters**, by a list at most 0.1 s old. A server's own list may be 2 s old or more, and majorities meet only across one change of members.
Listing them at every move would be exact, at a second call each time. Two changes within 0.1 s, beside a rollback of that moment and a dead holder, were left uncovered, [until 0.7.0](bugs/two-quick-changes-escape-the-marks.md).

## Options

A first trial had a further process on each of three nodes poll etcd every 10 ms, and push its mark to the caller. A commit took 12.5 ms in place of 4.8, for 0.12 of a core
a node, busy or not. Here marks move on demand, so an idle or starved machine does no more than before, and nothing depends on the bytes written or on a sync.

`python -m experiments.whose_marks.compare` has 16 callers make 240 commits of 20 kB a second on five nodes with TLS, on four cores of a busy machine. Three runs each:

| Who is asked | Median commit, ms | Cores in the five supervisors | In the callers |
| --- | --- | --- | --- |
| Nobody | 5.2 to 5.8 | 0.39 | 0.39 |
| Every voter | 14.2 to 15.6 | 0.90 | 0.51 |
| **The same majority, and more while one is 40 ms late** | 16.5 to 18.4 | 0.71 | 0.49 |

Asking all waits for the quickest three and not the slowest of three, which saves 2 ms. But it costs 60% more, and the service is short of cores sooner than of milliseconds.

These are single runs of `benchmarks.service table ten --scale 0.08`, with three nodes and 21 servers on the same four cores, which they fill. Each row adds to the one above.

| | Results a second | Median acknowledgement, ms | Cores in the supervisors |
| --- | --- | --- | --- |
| Before | 1,864; 1,947; 2,362 | 33 to 34 | 0.17 |
| All are asked. A move, at most every 5 ms, lists the voters, looks at the log's files and replaces the mark's file. | 1,476 | 50 | 0.60 |
| A move is one call and one write in place, at most every 10 ms. The rest is done every 0.1 s. | 1,381; 1,531 | 42; 47 | 0.44 |
| **A majority is asked** | 2,115 | 45 | 0.35 |
| Supervisors run on uvloop. Not kept: too little for changing the loop under all of recovery. | 2,531 | 42 | 0.29 |

The rates vary by a quarter with what else the machine does, so only the last two columns show much.

The aim is 95% of the rate of `ten`, with a median acknowledgement at most 15 ms longer, on 32 idle cores. On these four it was missed. Three alternating pairs of the finished code,
on a machine that was busier still, gave 1,056, 1,360 and 1,170 results a second at 33 to 34 ms without the wait, and 879, 1,222 and 985 at 49 to 59 ms with it.
The supervisors took 0.2 of a core more, which is a twentieth of four. If an idle machine misses too, try `REST_S` in `supervise/marker.py`, which trades their time against the wait, and then the design below.

Not built: asking only one's own supervisor, which would gather the others' marks. It needs under half the messages with 35 servers, but adds a hop,
and one busy supervisor would stall its node's servers. It is the next step if the supervisors become the limit.

## Faults

| Case | What happens |
| --- | --- |
| A node dies or is paused | Another is asked within 40 ms. In `benchmarks.recovery`, writes stalled for 0.9 to 1.1 s at a leader's death or pause, with marks and without. |
| A machine loses power with a question open | Nothing would ever show it, as the question was received. So it is sent again every 0.25 s, and the unconfirmed packet closes the connection. |
| Starved machines | The first version gave the status 2 s, as other calls have. A slower member would never have been marked, and no write acknowledged. It now has 120 s, and a caller's wait grows with the marks' own times. |
| The leader's links lose 20% and take 200 ms | All partitions saved again after 6, 9, 29 and 29 s before, and after 16, 25, 27 and 33 s with marks. One run with small campaigns took 88 s. That node keeps the lead, so all commits crawl, as they did in 0.5.0. |
| Slow disks | A follower applies an entry only after its sync. While it is waited for, moves are an eighth of that wait apart, so they add little and cost little. |

The price is that a majority's supervisors must now run, and not only their members. A supervisor's death already ended its member.

## On 32 cores

`benchmarks.service table ten` ran on an AMD EPYC virtual machine that did nothing else, though its host did. The rate rose from round to round with the host's load falling, so compare within a round.
Each cell has the results a second and the median acknowledgement in ms.

| Round | No wait for marks | `REST_S` of 10 ms | 4 ms | 1 ms |
| --- | --- | --- | --- | --- |
| 1 | 11,058; 115 | 14,009; 118 | 13,260; 119 | 13,560; 113 |
| 2 | 15,402; 95 | 15,434; 112 | 15,648; 114 | 16,895; 115 |
| 3 | 18,473; 101 | 18,350; 124 | 19,732; 122 | 19,274; 121 |

So by themselves the marks keep the rate, and add 3, 17 and 23 ms, where the aim is 15. The guess that `REST_S` sets that was wrong: a tenth of it changes nothing.
They were kept. The fallback, to take an unsealed mark for no proof, would make every `kill -9` beside a dead node wait for an operator, to save a few milliseconds.

Against 0.5.0 the whole release does miss, in four alternating pairs: 13,200 results a second (11,100 to 13,700) against 15,800 (14,500 to 16,500), and 122 ms against 91.
A result took about 110 µs more in the servers, 80 more in the breeders and 50 more in the supervisors. The first two have not been traced. The checks of results, the cursors' sums and the evidence for questions are all new there.

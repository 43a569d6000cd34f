# Failing over with the election

## The problem

When the leader's node died at the peak, every lane saved again after 3 to 4.7 s, and the slowest 1% of reads took up to 3.7 s. The election is only 0.8 to 1.1 s of that.
The waits came in a row: heartbeats cannot be judged while nobody can write one, so most of a server's 2 s of silence was counted after the election.
Reads went through Raft's log, so they waited for the election too. Those that were relayed to the dead node were then answered by every server for itself, each from a cold log.

## Options

| Option | |
| --- | --- |
| A shorter election timeout | Raft's heartbeats wait for syncs, so slow disks would hold elections. |
| A shorter silence for every server | One stall of a node's etcd member would cost all its campaigns their leases. |
| Probing a server whose heartbeat is late | In an election all are late, which makes 35 x 35 TLS handshakes. |
| **A second witness that is there anyway** | Every [read](quorum-reads.md) polls every supervisor, and needs no leader to do so. |

A server is given up after 0.7 s if its node has also hung up, or left a poll unanswered for 0.5 s while a majority answered later ones. So an observer that is paused or cut off blames nobody.
Where polls have lately been slow, twice that delay is allowed on top. If its heartbeats go on, only a link is cut, and the old rule holds.
No read is relayed to a node that is 0.15 s late, and one that was under way goes to the campaign's mirror.

## Figures

`benchmarks.service table ten_with_a_death --set seconds=11` kills the leader's node beside 400 reads a second, on five nodes. Three alternating pairs, on 32 cores that the nodes and the agents filled.
The new commit also had quorum reads and held asks, and these were not timed apart.

| | Longest pause of a lane, s | Slowest 1% of reads, ms | Slowest read, ms | Median read, ms |
| --- | --- | --- | --- | --- |
| Before | 2.8, 2.6, 2.9 | 1,737; 2,051; 2,253 | 4,299; 3,741; 3,687 | 246, 271, 231 |
| After | 2.1, 1.6, 1.4 | 651, 385, 309 | 1,040; 905; 773 | 104, 84, 80 |

The price: a machine that freezes for a second now loses its partitions and campaigns, where it had two.

## Probation

A server behind a lossy link was given up, came back, and at once took its share of the partitions again. Each move stops those lanes while they are read.
It now takes none from a live server for 20 s after it has lost all of its own, and twice as long each time that recurs.
Only the taker decides a move, so this needs no agreement between servers and no stored field. It still takes a dead server's partitions, and any while no campaign runs.

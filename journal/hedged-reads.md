# The slowest reads, and a mirror that stands in

## The problem

Under the whole job the slowest 1% of reads took 1.3 s, against 0.1, and a typical one 87 ms. The nodes had 6 of 40 cores idle and sent 260 MB a second.

**We guessed wrong** that large fronts were the cause. A status of a few kB had a slowest 1% of 1.1 s, and a front of 4.6 MB 1.4 s. Compressing fronts is 5% of a server's time.

The nodes' logs name 22 relayed reads that timed out. Sixteen had gone to one node, whose host took 28 to 45% of its time and left it 0.3 cores idle. That is too little for it to stand aside.
Three seldom read campaigns were bred there. A mirror follows only a campaign that is much read, so their fronts and statuses went to those servers. They were 3% of the reads, for a third of the job. We take those for the slowest 1%, though the benchmark does not record which they were.

**The roofline.** A relayed read needs four round trips: two to relay it, the poll of the marks, and two copies at once. That is 5 to 10 ms. But it waits for its server's event loop about ten times, so a server that runs for 30 ms in every 300 takes 1 to 3 s.

## Options

| Option | Verdict |
| --- | --- |
| Make the servers cheaper | Their profile is flat. Reads are a quarter of it, and checking results an eighth. Hashing a worker's token twice for each frame was 2%, and is gone. |
| Compress only a front's changed runs with zstd, as with gzip | At most 0.7 of the nodes' 28 busy cores, and 20 ms of a screen front. A joined block may use the repeat offsets of the one before, and the library cannot forbid that. Not built. |
| Send every status to a mirror | With one spare server, it would follow every polled campaign's log. Not built. |
| Let a node stand aside sooner | One of five already did. Three nodes have 24 cores for 28 cores of work. Not tried. |
| **Hedge: if a read is late, ask a mirror too** | Chosen |

A status or a front is late after twice the relay's usual time, and 0.1 s at least. So in a cluster that is slow all over, few reads are asked twice. Only the campaign's two mirrors stand in, which bounds who reads its log.
They also answer for a server that is shunned after a timeout, where every relay used to follow the log itself. The slower answer is read and thrown away, since cancelling it would close its connection.

## Figures

Three nodes of four servers ran three searches beside 100 uneven reads a second, on a busy machine. One breeder's server was stopped for 270 ms of every 300. There were two runs each, in turn, and times are in ms.

| Reads that enter at | | Median | 90% | 99% |
| --- | --- | --- | --- | --- |
| Another server | Before | 19, 22 | 1,752, 1,278 | 3,462, 2,795 |
| | Hedged | 21, 17 | 110, 109 | 155, 126 |
| The stopped one | Before | 775, 766 | 1,742, 1,890 | 2,931, 3,447 |
| | Hedged | 778, 457 | 1,963, 790 | 3,713, 1,715 |

In the next run of the whole job, the slowest 1% took 0.66 s and the slowest read 1.7 s, against 1.3 and 10. A typical one still took 85 ms. Those were other hosts, so not all of that is the hedging's.

**What failed.** At first a starved server hedged too, though the lateness was its own. With one of five nodes crowded onto a core, the slowest 1% rose from 0.6 to 1.4 s, in one noisy run each. Such a server now never hedges.
On 32 idle cores, with one node on two cores beside two busy loops, only three of six runs gave figures, as our script raced with the submissions. The slowest 1% at sound nodes took 0.4 and 1.6 s before, and 1.3 s hedged. So **a gain with a whole node starved is not shown.**

## What stands in the way

A fifth of the reads enter at any one node. In those runs theirs took 4 to 8 s at the 99th percentile, with or without hedging. No server can mend that: the client would have to hedge, or the node refuse reads while it stands aside.
With no node starved, the same reads took 138 ms on 32 cores, and 192 ms beside one campaign on the cluster.

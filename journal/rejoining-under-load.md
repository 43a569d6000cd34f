# Bringing a node back at peak load

This tells of 0.4.0 and earlier. [keeping-a-member-s-identity.md](keeping-a-member-s-identity.md) has what replaced removing a member to rejoin.

## The problem

On five machines with 1,000 evaluators, a node of 0.3.0 that lost power did not vote for eight minutes, until the
load stopped. Later faults took the majority, and saving stopped for 137 s with enough good disks up. Nothing was lost.

1. The waiting supervisor answered the servers' ports on its own event loop, while 875 connections retried TLS every 0.3 s.
2. etcd's join failed whenever the first peer in name order lagged, and each failure cost a removal.
3. A confirmation that timed out was taken for "no majority".

| Seconds until a node votes, on one machine | Idle | Under writes | In that storm | The storm, ports closed |
| --- | --- | --- | --- | --- |
| Nearly empty | 1.8-3.1 | 1.9-3.5 | over 60, three of three | 2.0-3.4 |
| 1 GiB | 6.2-8.1 | 8.9-11.4 | over 60 | 7.1 |

Back-off alone gave 16-18 s, and deadlines of 15 s gave 45 s or more. So neither was the mend.

## Who answers for a waiting node

| Option | Verdict |
| --- | --- |
| Close the ports | Quick, but a client no longer learns why |
| Each idle server process answers its own port | No hand-over, but a storm can take seven cores from etcd. Not built. |
| One more process, at a lower priority | Chosen. It takes one core at most, and asks the supervisor for the reason four times a second. |

Workers now back off to about 2 s, and probe a silent machine at one port at a time: 60 tries a second from 125 agents,
where it was 2,900. Back-off has a price, since a server takes partitions as soon as it starts, and then waits for workers
that are asleep. So routes that name a new owner end that server's pause.

## Joining without etcd's questions

A new member of 3.4.23 sorts its peers' URLs, takes the member list from the first that answers, and ends if the list lacks it.
It then asks every peer for its version, in turn. The first call waits 10 s for a paused peer, and the second has no
deadline of its own. Waiting until the first peer is current would mend only the lag.

All that those questions give is two numbers, which the supervisor already has. So it writes the three records that etcd begins
a log with, and etcd starts as after a crash. It learns the leader's address from the leader's first message. A test compares the
file with etcd's own, byte for byte. The tests of disks and joining pass on 3.4.23 and 3.5.16.
The source of 3.6.14 takes the same path.

Adding the learner and starting it are now separate steps, so a lost answer or a crash of etcd costs neither a removal nor a
new identity. A transfer that breaks does start again from its first byte: etcd deletes the part that it has.

**The wrong guess was that such a member is like any other.** On real machines it had its copy after 23 s, and voted after 131 s.
The leader had sent it 1.3 GB of log for a backlog of about 0.4 GB, and had more queued. A member that knows no peers opens no
stream, so the leader's messages go by four parallel connections and overtake each other. By our reading of Raft's source, each late
refusal makes the leader send its whole backlog again. The supervisor now restarts etcd once the copy is in place, which drops that
queue and opens streams first. Catching up then took 2 to 25 s, by the size of the backlog. Seeding the members in a snapshot file
instead would make a young cluster's log replay wrongly, since etcd skips the addition of a member that it already has.

Two more bugs came with it. The proof of the disk named a log file that etcd deleted during a long catch-up, so the node threw
its copy away. And a count of failures outlived its life, so after a garbled disk each new copy was given up at that restart.

## A slow answer

A node asks all peers at once, and acts on the first confirmation. In 0.3.0 each step waited up to 2 s for a silent peer. A report
now says whether the member has a leader, which needs no disk, and a node that hears of one waits. A learner is removed
after 4 s without a sign of life, and not after one missed answer.

## One slow disk

Each supervisor times a sync twice a second. With one disk at 20 operations a second:

| Problem | Mend | Seen |
| --- | --- | --- |
| A slow leader delays every commit | It hands the lead over | Once, after 4 s. Twice the others went on within 3 s without it. |
| A slow learner keeps the only learner's place | A node with a much quicker disk removes it | Once |
| A slow voter counts in a bare majority | One of five gives up its vote after 10 s behind | Below |

The third was a surprise. Three nodes lost power, and the slow one was among the survivors. The rule for
[old disks](old-and-empty-disks.md) started just enough members for a majority, so every commit needed the slow one, which was
far behind. Saving stopped for 79 s, until the next fault. With the mend all campaigns saved after 14 s.

| Option | Verdict |
| --- | --- |
| Count a slow node as unseen, and start one more | A noisy timing would then decide whether two old disks are survived. No. |
| Start one more once two running members hold the leader's log | Safe on paper for any disks, but a new proof in the part that can lose data. Not built. |
| Give up the vote | Chosen. It uses only existing steps. The price is four voters while the disk is slow, so losing two more for good would need a restore. |

The stall remains possible on three nodes, and in the first 10 s of a slow spell.

## The copy is what misses the target

Five nodes and three load machines, all 8-core AMD EPYC virtual machines, with `benchmarks.busy_day`: 125 agents, about 15,000
results and 400 reads a second, and version 1 of the workers' protocol. Each figure is from one fault.

| The leader's file | Copy | Votes after |
| --- | --- | --- |
| 0.4 GB, with no finished campaign | 3 s | 6.5, 6.6 s |
| 1.2 to 2.1 GB, just after an outage, before the load is back | 14 s | 26, 27 s, of which 8 s waiting for a majority |
| The same at peak load | 40 to 68 s | 63 s, and 76 and 102 s behind another node |
| 4.6 GB, 200 campaigns | 77 s | 104 s |

The supervisor's own steps took 1.0 to 1.6 s of that. We suspected etcd's 32 KiB pipe on busy cores, but a bare TCP stream got
36 to 58 MB/s between the same nodes at that load, and 160 MB/s when idle. The machines' network runs through tunnels, which were full.
A copy also pins the leader's free pages, so its file grows meanwhile: from 4.6 to 6.2 GB in the last row.

Keeping a rebooted node's own data under a new identity would not help much. The leader's log reaches back 5,000 to 15,000 entries,
which is 6 to 19 s at that load, and less than a real boot. It would also carry a damaged file into the cluster. That verdict was
[later reversed](joining-on-old-data.md).

## Sealed results in files

`experiments/sealed_files/` keeps values of 16 KiB or more in files named by their hash, on a majority of the nodes, and only the
hash in etcd. A node votes once it has etcd's part, and then fetches the files that it lacks. Three nodes on one 8-core machine,
with 400 small writes a second:

| `python -m experiments.sealed_files.compare` | In etcd, 1 GiB | In files, 1 GiB | In etcd, 4.5 GiB |
| --- | --- | --- | --- |
| Rebooted: votes, and holds everything | 8.9, 8.9 s | 5.1, 5.3 s | 38.8, 38.8 s |
| Emptied: the same | 5.7, 5.7 s | 2.2, 15.4 s | 21.3, 21.3 s |
| Each disk is emptied once the last node votes: values lost | 0 of 512 | **416 of 512** | 0 of 505 |

The run of files at 4.5 GiB had given no figure after five minutes, and we did not find out why.

Files would meet the target: the first row of the table before is what would be left to copy, at peak load. A rebooted node also
fetches almost nothing. But an emptied node then votes while it lacks most results, which breaks the promise that one bad disk at a
time loses nothing. Making it wait for its files restores that, and then it is as slow as the copy. The prototype also has no deletion of
files, no backup and no migration, and each of those can lose results.

**The results stay in etcd, and the target is missed on a slow network.** If reboots must be quicker, files with that wait are the
way: they make a reboot independent of the store's size, and leave only a new disk to pay for the copy.

## The storm in the harness

| The crowd of 875 callers | On 0.3.0 | Now, five nodes on two shared cores |
| --- | --- | --- |
| One event loop | Passed in 7 s: the callers tired first | |
| A thread each | Never served | Thousands of threads starved everything |
| Three processes, at a lower priority | Never served | All voted in 18 s, but a server stayed swamped for two minutes |
| The same, falling to 125 a server once the node votes (chosen) | Never served | All served in 59 s |

The third row gave one server, with a tenth of a core, seven servers' callers. Its queue of handshakes outlasted their timeout, so none
got through and none left. Agents that back off do not do that, but a server then had no defence of its own against callers that do. [It has one now.](a-crowd-at-the-door.md)

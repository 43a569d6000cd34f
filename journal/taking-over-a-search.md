# Taking over a search

## The problem

Saving must resume in every campaign within 5 s of a node's death, and within 15 s of a total power loss.
On separate machines partitions took 3.1-3.7 s and 14.9 s, but the last campaign took 6.9-10.9 s and 23 s.

`python -m benchmarks.takeover` reproduces it on one machine, with ten campaigns of 100,000 results. A
server is given up after 2 s, so a new breeder has about 2 s for its first task. Each part of a rebuild,
timed alone on a busy machine:

| For 100,000 results | Core-seconds |
| --- | --- |
| etcd sends 25 MB (through its JSON gateway, as it then was) | 0.5 |
| The server tallies them, and turns chunks back into 104 MB of JSON lines | 1.3 |
| The breeder decodes the lines | 0.6 |
| It tells the search | 1.2 |
| Its first proposal and first status, which sort the whole log | 0.8 |
| Forking, checking the campaign and listing the textbook, which we had suspected | Under 0.1 |

These run one after another, for three or four campaigns at once, while new partitions read the same chunks.

## Options

| Option | Verdict |
| --- | --- |
| A quicker replay: only the fields that the search reads, with server and breeder overlapped | Two or three times quicker by that table, and still in proportion to the log. Not built. |
| A checkpoint of the search | The search remembers every design, so the checkpoint grows with the log too, and ties stored data to the search's insides. Not built. |
| A standby that follows the log | Doubles the reading for ever, and is no help when all nodes lose power. Not built. |
| A stored reserve of tasks, bred ahead | Runs out, and the longer the log, the longer it must last. Not built. |
| The readers' checkpoint as parents | It is up to 50,000 results old, and counting the budget from there is half the problem again. Not built. |
| **A bookmark, and breeding from it during the replay** | 45 KB every 2 s, in the commit that writes the notes. The first task takes 30 ms of the breeder's time. |

What makes it safe is that the real search is rebuilt exactly as before. The stopgap is a second proposer
that shares only the set of designs seen, and its tasks count as in flight. So they are bounded by the
same cap as any children that are bred without each other's scores. That cap is a twelfth of the log, and so
grows just as the replay does.

- **The budget.** The notes' count is half a second old, and a breeder that dies while catching up writes
  none. A margin would be a guess. The bookmark names a place in each lane, and the successor counts from there.
- **Repeats.** We expected most children of the front to be saved already. On the synthetic log 15% were
  at first, and 9% over the replay. Real logs were not measured, and will have more. Each costs a key.
- **Re-checks.** Once the budget is spent there is nothing to breed, so the bookmark also lists re-checks. It
  takes the end of the queue, which the predecessor is least likely to have started since.
- **Pacing.** One campaign on 400 workers would use up the cap in 2 s and then fall silent. The room now opens
  in step with the replay.
- **The socket.** A page of results is 2.7 MB, and took a dozen turns of the server's event loop to send. With
  turns of 30 ms a replay took 15 s, and 6 s once pages were compressed.
- **The switch.** Sorting the log at the first real proposal was a stall that grew with the log. Fronts are
  now merged as results arrive, which took it from 0.8 s to 0.3 s.

Fronts are as good. With `benchmarks.search.run 256 --methods production taken-over --budget 20000`, which
kills the search four times and lets each successor breed all that it may, five seeds matched this share of
their pooled front:

| After | 5,000 | 10,000 | 20,000 |
| --- | --- | --- | --- |
| Never killed | 86-96% | 96-97% | 97-99% |
| Taken over four times | 89-94% | 97-99% | 97-100% |

[one-busy-breeder.md](one-busy-breeder.md#what-it-costs-the-front) has longer runs, and two at 16,384 GPUs.

A release that knows no bookmarks leaves one behind when it finishes a campaign. That is harmless, as a successor counts on from the
bookmark's places, however old. On a real cluster of three nodes, with one worker of each release, a campaign of 14,000 was taken from
0.2.0 to this code node by node, backed up, taken back, finished by 0.2.0 and extended by this code. Its backup was restored and finished, and
another campaign was started `--from` it, cancelled and extended. Each ended at exactly its budget, with exact fronts.

## The small campaign

One campaign had taken 10.9 s with almost no log. Ten young campaigns alike did not reproduce that. One young
campaign beside four older ones did, in the simulation, with re-checks of 2 to 10 s:

| | Longest silence |
| --- | --- |
| No fault | 3 s |
| Its breeder dies after 4 s | 8 s |

It was the fair shares. The textbook's re-checks are charged when they are leased, which puts a new team so
far in debt that no agent asks it for anything. A new breeder leases the running ones again, and those were
charged too while they waited for the first to end. Now they are not, and a team in debt still gets a
trickle of screens. The longest silence is then 1 s. The real run's record was not examined, so this is the
likely cause and not a proven one.

## A total power loss

With etcd's own log turned up, on four cores:

| Seconds | | Change |
| --- | --- | --- |
| 0 to 0.9 | Supervisors start, and compare logs | |
| 0.9 to 4.7 | etcd opens its store. 2.3 s of that is a scan of every log file that it has kept. | It keeps two, not five |
| 4.7 to 5.3 | An election | |
| 5.3 on | Servers start their breeders' template | It starts with the server, and imports while etcd opens |
| 6.3 | Campaigns that were planned for an absent node fall to anyone. In another run the quickest server took four, was given up for slowness, and lost them all. | One a round each |
| 7.9 | The absent node is given up, and its partitions are taken | |
| To 13.5 | Partitions and breeders all read the whole store at once | Breeders give way for 3 s |

The changes were not measured one at a time.

## The result

`benchmarks.takeover --servers 3 --agents 6 --watch-s 22`, with three nodes and their load all on four cores
of a busy machine. Seconds until the last of ten campaigns of 100,000 results saves steadily, in three rounds:

| | Before | After | Partitions, after |
| --- | --- | --- | --- |
| The node with most campaigns dies | 21.3, 20.5, 18.2 | 2.7, 4.1, 4.3 | 2.8, 4.1, 3.9 |
| All start after a reboot | Over 22 each time | 9.5, 9.0, 8.2 | 9.8, 9.8, 10.2 |
| The same two, with two campaigns of 500,000, once | | 2.6 and 8.4 | 3.2 and 10.7 |

"After" also has the calls to etcd by gRPC, and the mended fair shares. The reboot kills every process, but
drops no writes and leaves the page cache warm.

A partition still reads its lanes before it answers, so its time still grows with the logs. It decodes only
their rows. The replay is hardly quicker than it was: ten at once took up to 27 s on these four cores, as did
500,000 results. Meanwhile the search breeds from a front that does not move, and nothing is repacked. A campaign
whose breeders keep dying sooner than that goes on saving, but cannot end. The quicker replay is the next step.

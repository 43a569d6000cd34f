# Fingerprints of commits

## The problem

A machine that is rolled back with its memory can hide saved writes, and [no design avoids that](bugs/rolled-back-machine-passes-as-current.md). A review showed what followed.
Their last holder returned, could not catch up, fetched the others' store after a minute, and deleted its own. No file then had the last of 20 lost writes.
A node recognised a fork only by an era, or by having committed further than the others. Here no era began, and the others soon passed it.

## The options

| Option | Why not |
| --- | --- |
| Compare the term of its last commit with the majority's at that position | The review's proposal. A leader that resumes from its memory goes on in the same term. And the others' log is purged after two files of 64 MB, which can take seconds. |
| Keep each term's first position for ever | It outlasts the purge, but has the same blind spot. |
| Compare the stores | A result that the others lack may have been deleted, and one differing entry may be a changed bit. |
| Each node writes a counter to the store, as a directory service does against rollbacks | It needs no log, and never expires. But it misses the last half second, fails in a full store, and moves positions in an idle cluster. |
| Stay out unless the histories are shown to agree | Every long absence would need an operator. |
| **Keep a checksum of each committed entry** | Chosen |

Only the last was built.

## The design

Every 2 s a supervisor reads on in its member's log, and writes 8 bytes for each newly committed entry. A slot checks itself, so damage makes it unknown and never different.
While all voters serve, the last 130,000 to 200,000 are kept. While one is away the oldest stay too, up to four million, since its log ends among those.

Before a stopped member starts beside a majority, fetches, or takes a copy, its last 1,024 commits are compared with the source's. If the source has no record of them, the other voters are asked.
If one differs, the node gives up its proof, stays out, and names `backup --from-disk`. Raft merges a fork within one term without noticing, and the audit then finds the store damaged. So a damaged store compares its last 131,072.

Reading a log already passes over every entry, so that supplies the first fingerprints and the place to read on from. A start parses nothing twice.

## The cost

Processor time on a busy machine, best of three:

| | 3,000 entries of 20 kB | 10,000 of 150 bytes |
| --- | --- | --- |
| Reading the log, without and with fingerprints | 181 and 200 ms | 481 and 470 ms |
| Following it | 68 µs an entry | 42 µs an entry |
| A round with nothing new | 1 to 5 ms | |
| A comparison | 3 ms, and one call | |

At 300 entries a second that is 2% of a core on each node. The review's case now ends in 19 s with the copy kept, where it deleted it after 87 s.

## What stays

A log notes a commit only with a later entry. A holder that has also rebooted cannot tell its last acknowledged write from one that never committed, so a fork of only that write goes unseen.
So does one of which no node in sight has a record: beyond four million commits, or after all the others have been emptied since. A member that was already running when the others returned stays out only after a minute of trying.

Tests: `tests/service/node/test_rolled_back_machines.py`. The fork within one term is tested on logs alone, since no test can resume a process from its memory.

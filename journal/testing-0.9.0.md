# What testers tried on the way to 0.9.0, and what they left

Nine models that wrote none of the code tried to make the real programs lose data or answer wrongly, for 7 to 50 minutes each on a busy machine. Three began on 0.8.0's code under the new version's number, and six tried the fixes. Each find has a page under [bugs](README.md#bugs-of-090). This page keeps what held and what is only suspected, so that the next tester starts there.

| Part | Finds | What held |
| --- | --- | --- |
| The core under faults | 2 | Eight records on three and five nodes, with 597 faults, 139,636 acknowledgements to real workers and 34,000 requests. No loss and no wrong answer. The new one of its two checkers was not tried on planted lies. |
| Clients and connectors | 5 | About 1,250 cut requests and replies over HTTP and TLS. Through the library: 368 new quotes, 70 exports read back, 1,600 vendors' sheets. |
| The operator's tools | 8 | An upgrade of three nodes from 0.8.0, the backups of four releases, a disk that fills during a search. |
| Fixes of limits, exports and nodes | 4 | 34 kills of planners and breeders, doubling a million, earlier releases' archives and folders. |
| Fixes on PostgreSQL | 3 | Switchovers, crashes, `pg_rewind`, locks, the migration with a failover in it, 232 confirmed tokens. |
| Fixes of scores | 4 | 190 screens against their outages, 40 lists of layouts, 94 `auto` campaigns, 70 bounds. All on at most 200 GPUs. |
| Fixes of what-ifs and caps | 5 | About 70 files of changes against edits by hand, caps across `archive`, `delete`, `extend` and backups. |
| Fixes of costs and picks | 2 | The fronts of about 30 small campaigns, against a checker of its own, and 120 resumed reads. |
| The fixes of those finds, and the last of prices | 1 | 660 orders with phases and splitter cables, through the library. PostgreSQL refused no sound database. |

## Not shown to work

- A slow leader's choice of heir ran only in the fault harness. A tester's stopped leader was replaced by elections.
- An extension's retry of left-out wirings passes in the simulation. The script that first showed the bug no longer gets a wiring left out, so it says nothing.
- Not tried on real programs: the limit of 300 s on a step, the check of the release beside a live server, futures of a `measured` campaign, an `extend` or `archive` during a what-if, logs past a checkpoint with floors, and the pages' picks.
- Records did not cover scale and times, wrong clocks, a full store, fair shares, or adding, replacing and removing nodes.

## Leads, worst first

Each was seen once or only read, and has no test. Those that proved real and were fixed have pages under [bugs](README.md#bugs-of-090).

- An outage and the cable list without that spine differed by 45 and 48% in the screen, on two uneven wirings with two ports a GPU. The list's ports are probably numbered anew.
- A search for an order that spends its work and finds none is saved as failed, which is no proof. The pricing of phases may plan moves that no order can house.

## Leads that were read and left

None was reproduced. By reading, none loses a result or gives a wrong answer.

| Lead | Why it stays |
| --- | --- |
| A `score` that is interrupted before its order leaves a floor on a finished front. | The front marks it as a floor, and no question is settled until it is ordered. |
| A wiring that is named just before `done` lands may lack its final score. | It is then as if named just after. A standing weighs the proposals, so its question scores what it needs. |
| After an error in weighing contenders, archiving keeps none. | The archive's file has every result, and the service's pick then says to ask that. |
| A bad record of names on a lone node gives 500, while the status says nothing. | The error names the damage. A pick without the names might recommend an unchecked list. |
| A rewriting of a run's files that is killed, and then meets a full disk, leaves the folder unreadable until there is room. | Its files may be of two states. The next command with room finishes them. |
| `max_minutes` runs on while there is no quorum or the store is full. | It is a limit on elapsed time, and the verdict judges what was searched. |
| The migration on PostgreSQL has no limit on its time. | It waits for dumps on purpose, and logs that. |
| A dead server's backlog stays in the metric for 300 s. | A pool is too large for so long, and never too small. |
| `POST question` breaks its stream with no reason if a child process dies. | Clients repeat a broken stream, and the repeat carries on. A `problem` would end the question. |
| A capped question names a limit of 300,000.5 for `--max-order 300000`. | That is the limit which was applied, since a figure admits all that is shown as it. |

## After the work on speed

One more model tried those changes for half an hour. It found that [a `*` ranked hexadecimal hosts wrongly](bugs/hexadecimal-hosts-are-ranked-wrongly.md), and that [equal tenants' finals are slow](bugs/equal-tenants-take-the-slowest-s-step.md).
On the real programs, 5,018 reads of fronts were exact under 22 kills and pauses, 54 submissions were neither lost nor doubled, and about 380 fine scores matched fresh ones to the bit. In one process, about 1,600 exact prices equalled their orders, and about 11,000 bounds were sound.

It did not try orders with no verdict, quotes with modules, PostgreSQL, full stores or scores in pieces, and could not see whether a view skipped ahead. No tester has tried the fixes of [lookups](bugs/lookup-misses-as-a-breeder-leaves.md), [forks](bugs/fork-spins-on-its-parent-s-garbage.md) and [copied folders](bugs/copied-folder-is-lost-with-the-power.md). These are its leads:

- Hexadecimal names of hosts that are not padded to one length still sort as decimal ones.
- Some tenants' `slowdown` is under 0.8.
- A large plain order now stops within 1.5% of its price, where it went on to 0.5%.

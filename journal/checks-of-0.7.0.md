# Checking 0.7.0's promises, and what its fixes cost

Three independent checks tried 0.6.0's core, clients and operator's tools, and showed 27 new bugs. Nine others each tried to break one group of fixes. Every one of those found something,
and most found a bug that a fix had caused. Three more then tried the fixed code, and showed 11 bugs, none of them a loss. Tests of the next fixes again all found something.
A third three tried the core, the bills and the clients, and showed 14 bugs, two of them losses.
A fourth three tried the core, the upgrades and the picks, and showed seven bugs, none of them a loss. A fix of that time [made one node drop a saved write](bugs/copy-vouches-for-a-replaced-write.md), which its tests found.
Each bug has its file in `bugs/`. This page has what held, and the leads that are left. Unless stated, the machine was shared.

## What held on 0.6.0

- Four recorded histories on three and five nodes, with 46,422 requests and 201 faults, broke one check: a deleted campaign was called archived. They covered `trust`, changes of members, full disks and limited tokens.
  That checker does not see what workers are told, the pages, the commands, backups, upgrades or the limits on memory, so it does not cover every promise.
- After a real fork of five nodes, all 167 cursors were answered rightly.
- Three nodes with TLS behind a proxy kept 9,207 results, 678 fronts and 32 archives through 12 kills and pauses.
- Ten changes of nodes under load, an upgrade of a store that was 85% full, and three restores in a chain lost nothing.
- `store/` was held against the source of etcd 3.4.23, 3.5 and 3.6. One assumption was false: that a start replays the log as it was first applied. No etcd after 3.4.23 was run.

## What held after the fixes

- Settled picks had no regret over 0.5% in about 600 replayed questions, on seven campaigns of 64 to 256 GPUs. Campaigns with several offers are unmeasured.
- 935 bounds of teams 01 to 08 were sound, and so were those of 899 small campaigns.
- 149 orders matched their cable lists, and 104 workbooks recalculated rightly in LibreOffice. No wiring that 0.6.0 built was refused.
- `tests/service/core` now runs with half of all wirings ending as bounds. Seventeen cases then failed. Sixteen only expected screens. In the other, a screen that no worker could price again gave way to a beaten bound, as it may.
- Four more records on three and five nodes, with 16,808 requests, 64,526 acknowledgements to workers and 91 faults, showed no loss and no wrong answer. 23 backups under load were whole.
  They left out changed bits, full and slow disks, jumps of clocks, changes of members, upgrades, recovery times, fair shares and most commands.
- Eight records at `731e70bc` on three and five nodes, with 78,221 requests, 86,576 results and 282 faults, broke no promise that was checked. Between them they had changed bits, bad disks, wrong clocks, changes of members, `trust`, restores and an upgrade.
  With small stores, saving resumed within 3.8 s of a leader's death and 12.7 s of an outage. They left out the pages, the commands, divided scores and a store at its quota, and their reboots lost no unsynced writes. The two losses were shown by separate scripts.
- About 930 random orders passed an independent checker, 25 workbooks recalculated to their bills, and 77 wirings of 0.6.0 exported rightly.
- 17 questions on the page and 150 filters in the report matched the Python client. Over 30 small extensions ended rightly, and a `run` that was interrupted nine times passed its audit.
- 3,665 workloads screened the same alone and mixed, and 1,265 final worst failures were within 1% of failing every switch. 357 phases and 748 requotes equalled fresh scores.
- On hosts of 8 GPUs with 1, 2 or 4 NICs, `check` fitted 18 tests to within 0.001 of the efficiency worked out for them. A sheet of such hosts is asked which GPUs have the ports.
- Tests that were split by `DIV` fitted their efficiency, or were refused if no group left a server. In 2,246 random pairs of ranges of plain traffic, no earlier phase refused one, or joined two that began a server apart.
- Llama 3 70B on 128 GPUs, with eight stages and two micro-batches, had no regret in 41 questions, on one seed of 1,500 evaluations.
- 405 exports read back, with reversed edges too.
- On one campaign with offers, phases, halls, modules and a measurement, the commands and all ten exports agree with the saved results: `tests/cli/test_agreement.py`.
- `archive` and `delete` do not wait in silence for a queued new quote: within seconds both name it, and say what to do. A dump's `4xSDR` link is refused with its line, and not misread.
- `validation.history` held with faults, with a store that fills, and through an upgrade from 0.6.0. With no faults it caught every planted lie. Through the upgrade it caught 56 of 58, [by chance](bugs/planted-lies-depend-on-chance.md).
- Clusters of 0.6.0 upgraded whole after a `trust` and after a restore.
- Teams 01 to 08 each ran 5,000 evaluations at `b33ae080`, on five nodes whose clocks differed by up to 16 hours, with the leader rebooted and bits changed on another node (`validation.skewed_teams`, 34 minutes on ten cores).
  All eight ended, and every audit was exact. The record has 23,370 requests and 58,056 results. It first broke the check of fair shares, [which was wrong](bugs/share-check-counts-saves.md), and no other.
  An earlier try on four cores was cancelled. Its rebooted node took 340 s to return, probably for [a timeout that is now mended](bugs/starved-peer-never-gives-its-log.md). This one took 11 s.
- A cluster that shrank to one node took its bare positions after a reboot.
- Both first tokens were revoked in a full store on three real nodes, and stayed so once it had room and after a loss of power.
- These held by reading alone. A mark names no index that the log lacks: etcd 3.4.23, 3.5.7 and 3.6.5 save such entries before they tell of their commit.
  A start drops a draft only beside a whole and proven store, so it costs a fetch's progress. A store with no room for its copy waits for space to be defragmented, and loses nothing.
  An older `cluster add` needs an operator's folder from before the upgrade, and a node strips any tokens from its folder as it starts.

## The check of the release

It ran at `a7290c8c`. The only later change to the code is [one pattern of the importer](bugs/breakout-is-taken-for-lanes.md).

| Nodes | Load | Requests | Results | Faults | Disks that lost unsynced writes | Longest gap in saving | Broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | Divided scores | 15,650 | 20,014 | 45 | 35 | 29 s | None |
| 3 | Changes of members, in a full store | 14,759 | 19,672 | 48 | 24 | 22 s | None |
| 5 | Divided scores | 14,917 | 14,854 | 49 | 52 | 22 s | None |
| 5 | Changes of members, in a full store | 13,906 | 19,787 | 51 | 20 | 21 s | None |

- The checker was written apart from the fixes. It adds workers' acknowledgements, pages, commands and divided scores to a copy of `validation/history`, **and so shares that one's excuses.** It caught 15 of 15 planted lies.
  It leaves out browsers' scripts, limits in minutes or core-hours, slow or poison wirings, real forks, delayed packets, scale and most limits on requests. A gap includes the outage itself, and is not held against the targets.
- Stores, backups, archives and `run` folders that the real 0.3.0 to 0.6.0 had written gave the same results, fronts, bills and recommended wirings, in 3,251 comparisons. They had 64 to 144 GPUs.
  The differences are meant: an old pick is now provisional, notes have other words, a marked result names its user as its source, and releases up to 0.4.0 numbered a GPU's ports otherwise.
- `make demo` ran in a fresh clone with no compiled kernels, in 3 min 34 s on ten cores.

## What the fixes cost

`fabricsearch run examples/16k.yaml --evaluations 20000`, on an idle machine of 32 cores, with 0.6.0 and `f35b76c9` in turn. The runs of 0.6.0 all recommended `fbff80db`, and the others `bd71cbb1`.
The middle column is an earlier trial, before the changes to the search and to final scores. 0.6.0 then took 61.4, 60.2 and 53.1 s, and both recommended the same wiring.

| | 0.6.0 | `6a97fdcf` | `f35b76c9` |
| --- | --- | --- | --- |
| Wall time, s | 60.8, 57.5, 60.0 | 94.2, 90.5, 113.6 | 162.2, 143.3, 155.9 |
| Core-seconds | 1,495, 1,359, 1,440 | 2,461, 2,376, 2,996 | 3,755, 3,409, 3,452 |
| Re-checks | 644, 616, 610 | 1,932, 1,923, 2,700 | 2,622, 1,887, 2,004 |
| Core-seconds in final scores | 183, 130, 131 | | 809, 857, 870 |

A later trial had `b2e17481`, with more draws, more re-checks and pricing by branch and bound. It took 178.0, 133.7 and 163.2 s, and 4,708, 2,960 and 4,237 core-seconds.
0.6.0 then took 62.7, 52.3 and 53.4 s, and 1,462, 1,250 and 1,272 core-seconds. The picks were not recorded.

The last trial had `ff6e0643`, which searches and scores as the release does. It takes 2.8 times as long. The picks were again `fbff80db` and `bd71cbb1` in every run.

| | 0.6.0 | `ff6e0643` |
| --- | --- | --- |
| Wall time, s | 59.5, 56.8, 59.7 | 180.8, 166.3, 162.9 |
| Core-seconds | 1,416, 1,381, 1,414 | 4,584, 4,000, 3,951 |
| Of those, in screens | 473, 435, 475 | 554, 499, 495 |
| In re-checks | 520, 526, 527 | 2,307, 1,648, 1,798 |
| In final scores | 118, 140, 117 | 1,210, 1,367, 1,208 |
| Re-checks | 611, 630, 626 | 2,893, 1,957, 2,300 |
| Finalists | 21, 22, 20 | 34, 32, 34 |

- Three idle nodes exchange 372 kB/s in place of 64, since they time their links.
- The median commit went from 33 to 58 ms on four busy cores. The likely cause is listing the voters at each move of a mark.
- Pricing 153 saved wirings of `benchmarks/16k-parts.yaml` took 165 ms each, and some small quotes with halls took 9 s. Pricing has since [changed](bugs/a-few-bills-are-not-the-cheapest.md#cost).
- One fine score of a full-size wiring with eight ports a GPU, under `port_pairing: best`, took 27 s in place of 9.
- The screen's error against the fine stage fell from 6.8 to 4.9% on team 10, and rose by up to 0.3 points on most others.

## Leads

None of these has been shown to its end. The first are the worst.

**Answers**

- In the run of eight teams, one team's last two final scores, each alone, had 0.61 and 0.70 of the other teams' mean processor time.
- A losing offer's cut assumes that its wiring keeps its parts. Other parts might win with a little less.
- By reading only: a full store gives the saved score of a list without a name, but does not list it as a proposal, as [a closed campaign did](bugs/closed-campaign-confirms-an-unlisted-proposal.md).
- One small irregular pipeline's screen went from 2% too slow to 11% too fast.
- A quote with new weights said that a wiring was left out, which a user had scored at the fine stage beside only its bound. The quote then scored and marked it after all.
- With the work that a scattered job of a five-workload campaign gets, one checked run on 1,024 GPUs was 0.65% off, within its error of 1.3%.

**Tests**

- The simulation's invented scores depend on the campaign's whole text, so a new field deals every simulated test new cases. The last one showed two bugs, and two tests that had relied on chance.
- One run of `tests/service/web` had one failure, whose name was not kept. It may have been [the dropped sign-in](bugs/change-of-address-drops-a-sign-in.md).
- The checker of histories excuses the order of a repeated proposal even after a closing has lapsed. Its rule for shares compares one campaign with whole teams, which could raise a false alarm.
- The proof's wirings do not reach the rules for staggered stages.
- By reading only: a node that is paused while it lists its store then holds that commit for as long again, and its file grows meanwhile. Of seven nodes with three dead, a waiting successor must be removed before the second dead node can be.

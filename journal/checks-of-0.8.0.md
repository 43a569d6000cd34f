# Checking 0.8.0's promises, and again after its last fixes

There were three checks. [The last](#after-the-last-fixes) is of the release, and the first follows here.

Recovery changed in this release, and so did how a read resumes. An independent check recorded what clients sent and got while five nodes changed and failed, and read every test that had been changed with it.
No record showed a loss or a wrong answer. All runs shared six cores of a machine with a load average of 50 to 250, so their times say nothing about the targets.

## The promises, and what holds a record against them

| Promised | Checked as |
| --- | --- |
| A saved result survives any minority, and any reboot | `durable`, `whole_streams`, `backed_up`. In `faults/`, also what workers were told. |
| A wiring is saved once, and a repeat gives the stored score | `saved_once`, `stored_score`, `same_bits`, `one_campaign` |
| A front is exactly that of a prefix, and is fresh | `exact_fronts`, `fresh_reads`, `exact_counts`, `true_pages` |
| Campaigns resume and finish, and too few nodes refuse | `resumes`, `complete`, `refuses` |
| Old disks on a minority of today's nodes never serve alone, and a removed node counts as one | `refuses` while they are alone, and `durable` afterwards. New: `--faults pasts`. |
| Changes of members succeed, and a removed node stops by itself | `members`, `nodes_stay_up` |
| A cursor names one prefix, and a bare position gets 400 with what to send | `true_cursors`. New: `bare_positions`. |
| An order, once shown, never changes: asked of two servers at once, listed, streamed or billed | `durable`. New: `orders`. |
| The rest of [the guarantees](../docs/guarantees.md#the-promises) | Under their own names, but for `restored`, which only `faults/` checks whole |

## The records

```sh
python -m validation.history out/pasts --faults pasts,workers,processes --servers 1 --seconds 1500
python -m validation.history out/disks --nodes 5 --servers 1 --seed 6 --seconds 300 \
    --faults reboot_node,reboot_majority,reboot_all,disks,replace_in_place,replace_beside_an_outage
python -m faults run disks members reboot_all kill_minority --nodes 5 --callers 100 --seed 21 --out out/faults
```

The first was run in three parts, each naming some of the six histories in place of `pasts`. Servers, breeders, etcd and workers were killed and paused throughout. The first two parts had the rig's fix of `5c20648c`.

| Commit | Seed, seconds | Histories | Requests | Results | Faults | Answers of the bad disks, all 503 | Broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `9be52c68` | 3, 480 | `two_old_disks_beside_a_laggard`, `two_old_disks_while_the_others_serve` | 15,322 | 10,349 | 74 | 673 | None |
| `9be52c68` | 4, 480 | `removed_node_beside_an_old_disk`, `both_voters_after_one_was_replaced` | 20,342 | 9,833 | 74 | 1,716 | None |
| `9b83e405` | 5, 320 | `two_of_three_after_growth` twice, `both_voters_after_a_loss_and_growth` | 19,339 | 12,100 | 53 | 2,722 | None |
| `9b83e405` | 6, 300 | The second command: each of its eight faults once | 10,607 | 21,737 | 8 | | None |

Together they have 32 changes of members, 2,992 reads that resumed from a cursor, 157 bare positions that all got 400, and 996 saved orders, of which 836 answers to requests gave the saved one. No `trust` was given, and the longest recovery took 75 s.
Two earlier records, with five histories and 46,249 requests, also broke nothing, but ended before their last reads. A first one, of 9,460 requests, ran while its checkout was changed, and is not counted.

The third command, on `9b83e405` with the fix below, kept every promise through nine faults, with 19,560 results and 23,639 acknowledgements to workers. It ends with a restore.

**The checks can fail.** The control catches 64 of 64 planted lies, five of them new. With the rule for two voters taken out of `Sight`, `both_voters_after_a_loss_and_growth` broke 17 promises, `durable` 1,777 times, and the old disks answered 536 requests alone.

## What the runs found, all in the rigs

- `validation/history` crashed on an order's result in two places, since that has no step time.
- The third command first reported `resumes` as broken: one partition saved nothing for 120 s. A campaign had been cancelled before its first result. Its team took the empty download for a failed one, never asked to archive, and so kept that campaign current.
  The harness then waited for a partition that no running campaign used. The servers' logs have no request to archive it, and a server does archive such a campaign. 0.7.0's harness has the same mistake, which needs a slow start to show.
  The wrong first guess was a link that stayed cut, since answers took 2 s in place of 0.2 s for that time. The likely cause of that is that Linux shares processors by session, and the harness shared one with other work. It was not proved.
  A second run in that session was stopped as too slow, after one fault. The last had a session of its own, and the same seed, limits and load.

## The changed tests, read again

| Change | Finding |
| --- | --- |
| The tests that let an emptied node start first now give `trust` | The old order was the bug, and the assertions are the same. But only one of the witness's three lacks was left for the order without `trust`. **All three are now tested.** |
| The recovery model trusts two voters that have both rebooted | That is the one new wait, and safety is still checked under it. `memberships.py` checks those states without the trust, and catches four planted mistakes. `validation/history` gives that `trust` only while a change of members is refused. |
| `test_forks`, `test_restores` and the excuse for refusals after a `trust` | All that went served bare positions. The cursors' assertions stay, and the checker is stricter without the excuse. |
| `test_jumps_of_eras` lost its expected failure | No answer rests on positions any more. But two eras can still share some if the clock shows the same time as each begins, so "gives out no position again" was too strong for a lone node, and **is reworded.** `restored` rests on the clock in the same way, if the first cluster had jumped too. |
| `test_cable_mistakes` took a remark or a question for any case | Too weak. **Each case now says which.** |
| `test_ordinary_files` confirmed any question about switches | Too weak. **With counts nothing may be asked,** and otherwise only about a range or a name that joins several switches. |
| `test_closing` lost the position's half of a loop | That half was also the only try on an archived campaign. **It is back.** |
| `test_unleased_results` is gone | It was an expected failure. Any worker gets a lease by asking, and [the limit](../docs/guarantees.md#other-limits) is stated. |
| A bound may cost less than its screen, and orders may differ between campaigns | Both follow from prices that are floors, and the guarantees say so. |
| The check of challengers allows two errors of luck | It is looser, as the race now goes by estimates. It was read, and not held against a noisy campaign. |

Three promises are narrower than in 0.7.0: two voters that both reboot wait, an emptied node waits for two stores, and a new quote does not carry orders. The simulation still excuses [one open bug](bugs/put-off-dies-with-its-worker-and-breeder.md) under `nothing_left_out`.

## What the records do not cover

- Machines that are rolled back with their memory, `can-stop`, overdue commits, `trust` and a late witness. Tests on real nodes have them, without load.
- Lost unsynced writes: a reboot here only removes the marks. Nor were there cut links during the histories, changed bits on a running node, full or slow disks, wrong clocks or an upgrade.
- Each history ran once or twice, on one machine and etcd 3.4.23. The bad disks were alone for 25 s, and only ever two of five.
- Every order cost its floor, on 64 GPUs or fewer. None had a choice by which two workers could have differed, so `orders` shows that one is kept, and not that the first of two different ones stands.

## One campaign against 0.7.0

This is `run examples/16k.yaml --evaluations 20000` and then `shortlist`, on 32 idle cores with compiled kernels. 0.7.0 and `98f768fc` ran in turn, after the new model, the solver and the race, and before any work on speed.

| | 0.7.0 | `98f768fc` |
| --- | --- | --- |
| Seconds | 176, 150, 167 | 212, 181, 161 |
| All core-seconds | 4,290, 3,730, 4,170 | 3,780, 3,200, 3,360 |
| Screens' core-seconds | 574, 517, 539 | 675, 577, 576 |
| Re-checks | 2,130, 1,918, 2,524 | 1,180, 1,312, 1,180 |
| Their core-seconds | 1,830, 1,530, 1,970 | 1,050, 1,000, 970 |
| Final scores' core-seconds | 1,400, 1,170, 1,200 | 1,490, 1,140, 1,310 |

The work fell by a fifth, but **the run takes 8% longer,** so more cores stand idle. That chain was not profiled. Every run said `moving`.
The pick changed, from one that survives any switch to one on which a switch cuts off 256 GPUs. The likely reason is that [a dead port now stops a job](stock-failover.md) either way, but the changes were not tried apart.

## Real workers on five nodes, after the work on speed

Another independent check made these records on `6c33791b`, with real agents behind the relay. They shared eight cores with other work, so their times say nothing about the targets.

```sh
python -m faults run FAULTS --nodes 5 --real-agents --callers 100 --workers W --teams T --budget B --seed S --out out/record
```

The last three have a third switch in `faults/campaign.json`, of 64 x 400G, for a larger space.

| Faults | W, T, B, S | Results | What it reached | Broken |
| --- | --- | --- | --- | --- |
| `processes kill_minority pause_minority split old_disk reboot_all replace_leader backup` | 3, 10, 150, 8311 | 7,262 | 15 faults, 18 campaigns, 9,387 fronts, 33 settled questions, 285 refusals and a restore | None |
| `calm` | 3, 3, 1,000, 8315 | 4,721 | `no_waste`, with [standbys for the last places](last-places.md) | None |
| `hound_breeders` | 4, 1, 11,000, 8313 | 12,783 | Two takeovers from a [checkpoint](checkpoints-of-a-search.md), both after the last screen | None |
| `hound_breeders` | 5, 1, 20,000, 8314 | 17,477 | Five takeovers from a checkpoint, in the middle of the search | **`complete` and `fresh_reads`** |

A run with two teams and seed 8312 was stopped after about 10,000 results, unchecked, since it had too little processor time to end within the rig's patience.

**The last campaign failed, as damaged.** A successor found a part of a segment that its predecessor had not finished. It guarded by that part's value and put its own in the same commit, and two parts of 512 KiB pass a commit's limit.
After three such errors the campaign counted as damaged. No saved result was lost, but its status then went back from 17,166 spent to 16,486. The first cure deleted the leftover in a commit of its own. Parts are now small enough for two instead, which adds no new kind of write, and [the count](bugs/damaged-campaign-s-counts-go-back.md) is mended too.
With the first cure, the same command kept every promise over 22,885 results, with three takeovers from two segments. A seed fixes no timing, so that run may have met no leftover.
The simulation missed it because its segments have 15 results, and so one small part. The check had read that function and missed it too, having looked for wrong contents and not for sizes.

| Promises | How far these records hold them |
| --- | --- |
| `durable`, `saved_once`, `genuine`, `stored_score`, `exact_fronts`, `fresh_reads`, `exact_counts`, `whole_streams`, `true_cursors`, `one_campaign`, `same_input`, `complete`, `bounds_beaten`, `private`, `resumes`, `same_scores` | In all four |
| `stays_removed`, `reuses`, `backed_up`, `restored`, `refuses`, `baselines`, `settled` | Under faults only in the first, whose logs are too short for a checkpoint |
| `no_waste` | In the second |
| `nothing_left_out` | Checked, but nothing shows that a wiring of 128 GPUs was ever slow enough to be put off |
| `true_pages` | Not covered: no crowd watched a page |

Nor do they cover power losses, slow or full disks, clocks, lost pieces, an upgrade, PostgreSQL or several offers. Each worker had one evaluator, so none copied a sibling's set-up.
That was held apart: on eight teams' campaigns, 40 of 40 screens and fine scores from a copied set-up had the bits of a fresh evaluator's.

### The tests that changed since `97198dee`

| Change | Finding |
| --- | --- |
| The relay rewrites `rerouted` | Needed, or agents would go round it. No check changed. |
| `test_put_off` lost its expected failure | **The promise was narrowed, and the system was mended only in part.** A report counts once it is stored, and the simulation's excuse stays. Its replacements test the narrower words. |
| `test_takeover` lost its expected failure | The kills and times are the same. Its segments are a twentieth of the log, and it passes with the product's twelfth too. |
| `test_long_steps`, `test_setbacks`, `test_asks` | Each now brings about on purpose what had come by chance. The limits and assertions are the same. |
| `test_trust` | Stricter: fewer late finds keep a family open. |
| `test_sums` | **Looser:** 1.5% in place of 1% for a wide all-to-all, and shared rounds are compared with the stages' drift switched off. Drift has a test of its own, against replays. |
| `validation/judging.py` | With `--confirm 0` it cleared every miss. **Mended.** |
| A bound could cost less than its screen | In eight teams' logs, all 53,584 pairs cost the same. **The checker asks for equality again.** |
| `was_killed`, the weigher's own cursor, and `test_contenders` | Read, with no fault found. Two members that keep ending on stores which read as sound now wait, where they used to fetch. |

### A stall that was seen once

On three starved nodes a campaign stopped saving, while one of four partitions' servers stood idle. That idleness is no clue: a campaign has three lanes, so one of four is always idle. The check took it for the stall too, at first.
Eleven submissions to three nodes on a part of one core, nine of them just as partitions moved, all saved in every lane within 7 s. So the stall is not explained.
One way to it exists in the simulation: a server whose reads hang while its commits work keeps its heartbeat, and so its partition, and claims then pile up. Nothing was found that makes real reads hang.

## After the last fixes

A third independent check made nine records on `357dc169`, with new seeds. **None shows a loss or a wrong answer. One broke `resumes`,** since a node took over 120 s to return.
Up to six clusters shared 20 cores, at load averages of up to 152, so the times say nothing about the targets. No run was repeated. Three first starts named folders that existed, and ended before any cluster began.

### What is promised, and what checks it

| Promised | In `faults/` | In `validation/history/` |
| --- | --- | --- |
| A result counts once it is durable, and survives any minority | `durable`, `whole_streams`, `backed_up`, `restored` | The first three, without what workers are told |
| A wiring is scored once, and a repeat gives the stored score | `saved_once`, `genuine`, `stored_score`, `same_scores`, `no_waste` | The same, with `same_bits` for `same_scores` |
| A front is exactly that of a prefix, and is fresh | `exact_fronts`, `fresh_reads`, `exact_counts`, `true_pages` | The same, and `following` |
| Campaigns resume and finish, and too few nodes refuse | `resumes`, `complete`, `refuses` | The same, `members` and `nodes_stay_up` |
| Nothing that could win is left out | `bounds_beaten`, `nothing_left_out`, `baselines`, `settled` | Also `sound_bounds`, `rechecked` and `picks` |
| Only a cursor resumes a read | `true_cursors` | Also `bare_positions` |
| Retries, inputs, new quotes and removals | `one_campaign`, `same_input`, `reuses`, `stays_removed` | Also `repeats` and `stays_stopped` |
| Teams are private, and revoking holds at once | `private` | Also `needs_token`, `roles` and `revoking` |
| An order never changes | `durable`, for those that workers save | `orders` |
| A viewer only reads | Nothing | `roles`, but only in the tour, which has no faults |
| What-ifs, `max_order` and its capped copies, outages and `diff` | **Nothing** | **Nothing** |

So [a script](../experiments/buyers_under_faults/buyers.py) was written for the last two rows. Three buyers each submit a campaign with offers, phases, halls and running costs, settle a what-if and a capped question, and read the answers again as viewers, at random servers. It holds them to these rules:

- A settled what-if has the campaign's pick, and reads back the same.
- A repeated capped question names the same copy. Its pick stays the same and settled, and its bill agrees with it and keeps the cap.
- An outage and a `diff` give the same answer each time.
- A viewer's changes get 403, a revoked viewer gets 401, and no valid request gets an error but 503.

### The records

All but the fourth have real workers. `validation.history` kills and pauses processes and workers throughout, and those count among its faults.

| Command | Nodes, seed | Size | Faults | Broken |
| --- | --- | --- | --- | --- |
| `validation.history --load features --seconds 570 --evaluators 1 1` | 3, 9741 | 41,661 requests, 25,565 results | 121: kills, pauses, reboots, cuts, an old, an empty and a damaged disk, three replacements and a resizing | None of 54 |
| `validation.history --servers 1 --seconds 600 --evaluators 1 1` | 5, 9742 | 39,402 requests, 33,755 results | 122 of the same kinds, with four replacements | None of 54 |
| `validation.history --faults pasts,workers,processes --servers 1 --seconds 520 --evaluators 1` | 3 to 5, 9743 | 43,094 requests, 10,736 results | 88, with five of the six histories of growth and bad disks. `two_old_disks_while_the_others_serve` was not drawn. | None of 53 |
| `faults run --servers 2 --partitions 2 --teams 3 --watchers 2 --callers 100` | 3, 9744 | 8,302 results, 14,035 fronts, 491 pages | `kill_owner pause_owner pause_minority split deafen empty_disk old_disk power_minority power_all power_and_disk replace_leader backup` | None |
| `faults run --real-agents --workers 3 --callers 100` | 5, 9745 | 7,635 results, 6,177 fronts | `kill_worker pause_owner kill_breeders kill_minority pause_minority split empty_disk old_disk power_all power_minority`. It never reached `shrink_and_grow backup`. | **`resumes`** |
| The same | 5, 9749 | 7,500 results, 1,326 fronts | `power_all power_minority shrink_and_grow backup` | None |
| `validation.history --load busy --evaluators 4 4 4 --faults copies,workers,processes --seconds 220` | 3, 9748 | 14,089 requests, 55,394 results, three campaigns with copies on workers | 38, six of them on copies | None of 54 |
| `buyers.py`, 420 s | 3, 9746 | 1,209 requests, 13 what-ifs, 12 capped copies, 48 outages, 48 diffs | 95, with three reboots of all nodes and eight bad disks | None |
| `buyers.py`, 270 s | 5, 9747 | 1,154 requests, 18 what-ifs, 18 capped copies, 69 outages, 68 diffs | 61, with two such reboots and six bad disks | None |

The four records of `validation.history` hold 2,133 answered requests for orders, 1,376 to settle a question, and reads from cursors and bare positions.

### The node that took 140 s

Two of five nodes lost power, 4 s after all five had recovered from the same. The others saved in every partition again after 10 s. One of the two voted 59 s after the power was back, and the other only after 140 s, where the rig waits 120.
It took four rounds to fetch at most 1 MB. They lasted 46, 22, 18 and 18 s, and taking the log then lasted 20 s. The final logs kept every other promise.

The likely cause is starvation, which is not proved. Linux shares processors by session. `faults` keeps a whole cluster in one, while `validation.history` gives one to each program, and two more such clusters started just as the fetch began.
Running servers timed out on each other in the same minutes. The record with seed 9749 has the same two faults at a lower load, and all served after 10 and 7 s. That supports the guess, and does not undo the failure.
Why it took four rounds is not known. A round must end whole, and one that outlasts etcd's 10 s of history may find what it listed compacted.

### Today's changes of tests and checkers

These are the changes since `e461253f`.

| Change | Finding |
| --- | --- |
| `shows` | **Stricter in one way, and looser in two.** Only a name or a cable list now makes a proposal. But a proposal by name or list that never got a result excuses every key from then on, even if it was refused, and 58 of the first three records' 75 campaigns had one. An earlier campaign's proposals also count if they came after the new quote. Only the flag `challenger` can be excused, never a score. Those three records also pass with both excuses taken out. |
| `9cc768a2` gives awaited partitions work after 20 s | The limit and the seed are the same, and each partition must still save. **It is slightly looser:** with real agents, users' evaluations can now end every wait, so a search that stands still only while a minority is down could pass. Readers' evaluations could already do that by chance. Runs with recording workers are unchanged, and every campaign must still finish. |
| `test_volume_floor` lost its expected failure | Stricter, at 91% in place of 85%, and with 30 new cases. On the large wiring it now holds one replay, and not the whole final score. The old assertion was run too, and passes. |
| `check_bills` lets a bill exceed a cost that is only a floor | That follows from the format, and earlier releases' results are held as before. A saved order's bill must now read back the same, which is stricter. |
| `test_old_submissions` edits each release's own file | As strict: an edit that matched nothing would get the campaign, and fail. |
| `ADDED_SINCE` is empty again | Stricter: the newest fixtures must hold every kind of key. |

### What nothing here checks

- **Hedged reads.** The fourth record had crowds and more servers than partitions, and its servers logged 139 answers in place of another. Every answer was checked, but no record or log says that a mirror gave one.
- **The script's rules show that answers are stable, and not that they are right.** It has no planted lies, no change of members and no lost unsynced writes, and CI does not run it. It never archives or deletes a campaign that has futures or a copy.
- No result in the records of `validation.history` had `may_cost_more`, so two different orders never raced there.
- No record asks for claims, explanations, exports, imports, worst pairs or a report without prices.
- These records have no slow or full disks, wrong clocks, lost pieces, upgrade or PostgreSQL, and no `calm` run for `no_waste`. All campaigns were small, and all nodes were on one machine.

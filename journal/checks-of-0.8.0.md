# Checking 0.8.0's promises on five nodes

Recovery changed in this release, and so did how a read resumes. A tester who wrote none of that recorded what clients sent and got while five nodes changed and failed, and read every test that had been changed with it.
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

# A put-off proposal is not counted if its worker and its breeder both die at once

Kind: broken promise. Status: open.

Found by the simulation's seed 123, which killed a breeder's server 30 ms after a worker's report, and that worker 40 ms later. `nothing_left_out` says that the status counts every put-off proposal that could extend the front.
This one was in no status, so the campaign could have been called `settled`. No saved result is lost, and no textbook build or user's design, since a new breeder asks for those again.

Cause: Until the report is stored, half a second at most, only those two processes know the genome. The survivors hold exactly what they would if it had never been proposed.
So only two cures exist: store every proposal before it is leased, or doubt every campaign that has lost a breeder.

| Option | Result |
| --- | --- |
| Store each proposal before its lease | 90% more commits, in the same time |
| The same, at most four times a second | 59% more time, and 57% more commits |
| Store them well ahead, in bulk | Not built. At 1,700 screens a second, a quarter of a second's worth would be bred from an older population, and would take the search's room for screens in flight. |
| Never call a campaign `settled` after a takeover in which a worker was lost too | Not built. Workers come and go, so nearly every takeover would end in a false alarm. |
| Have the evaluator wait until its report is stored, before the wiring counts as put off | It would satisfy the check, and the wiring would be lost just the same. |

The figures are of `experiments/leases_on_record`: four campaigns of 1,500 on 64 evaluators, in virtual time, which took 4.4 s and 811 commits without it. A commit takes 1 to 8 ms there, and about 30 ms on real nodes,
where the service's commits are already 240 a second of the 534 that the store was measured to take. Either cure would so slow every search, to recover a proposal that is worth no more than the others which that crash interrupts.

The promise has not been weakened. The simulation's `check_done` still excuses this one case, so that its seeds can find other faults.

Test: `test_a_put_off_wiring_is_counted_though_its_worker_and_breeder_die_together` in `tests/service/core/test_put_off.py`, which is expected to fail.

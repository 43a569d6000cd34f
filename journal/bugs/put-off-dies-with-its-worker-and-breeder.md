# A put-off proposal is not counted if its worker and its breeder both die at once

Kind: broken promise. Status: open. What a client can see of it is fixed.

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

## Why even that would cure nothing

Storing proposals first only moves the moment before which a crash erases one. The proposals that waited for their commit would be lost instead, as many of them would have been promising, and nobody would count those either.
After any crash the survivors hold what they would if the workers had stopped just before those screens. The new breeder spends the same budget on other proposals, and its verdict rests on the same number of saved results.
A screen that would have joined the front is lost in the same way until it is acknowledged. So no client can tell the two histories apart, unless one was *told* of the wiring.

## What a client could see

It could be told. The notes were written without waiting for the put-off lines, so a status could count a wiring that a crash then erased, and `too_slow` fell with nothing scored.

Fix: notes with a new count wait until those lines are stored. `nothing_left_out` now says that a report counts once it is stored, as `durable` says of results, and that no fault then loses it. That is narrower than its old words, which only a commit before every lease could have met.
The simulation's `check_done` leaves out exactly the reports that were unacknowledged at a dead worker, whose breeder was replaced, and that the store lacks.

Tests: `test_what_a_status_has_counted_outlives_the_breeder_and_every_worker` and `test_a_put_off_wiring_that_dies_unstored_leaves_what_an_unfinished_screen_does`, in `tests/service/core/test_put_off.py`. `test_a_put_off_wiring_is_counted_though_its_worker_and_breeder_die_together` shows what is left, and is expected to fail.

Cost: at most one more commit for each weighing of the evidence, which is every 2 s in a long search.

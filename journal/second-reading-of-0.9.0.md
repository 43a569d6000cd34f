# A second reading of the checks that changed in 0.9.0

A model that wrote none of the changes read every removed or changed line of the tests and checkers from 0.8.0 (5feed70e) to 8f74a331.
The verdicts are by reading, except where a row says that it was run. No test file was deleted, and no removed xfail came with a weaker bound or another input.

## The changes

| Check | Verdict | Why, and what restores it |
| --- | --- | --- |
| `tests/faults/postgres_hosts.py` (d0731ab6), changed after failing runs | **Still looser** in one way | Two endless campaigns hide that clients cannot submit while syncs take 3 s. `docs/waits.md` now says so, but no xfail shows it. The cut from only the database had gone, though just its demand for a refusal was wrong, and is back as a fault in which nobody must refuse. Its patience of 360 s is the usual 120 s again (8f74a331). |
| `bills` in `validation/history` (3edfae06) | Was looser, mended in 8f74a331 | A floor with no saved order could be billed at any higher amount. Outside the feature `shuffles` it is now held within 0.5%. |
| `candidates` in `validation/history` (3edfae06), on no author's list | Was looser, mended in 8f74a331 | It priced wirings by orders saved after a standing, so it could miss one that was owed when a question was called settled. |
| `fronts` and `shows` in `validation/history`, for a campaign with floors whose log the record has only in part | Was looser, mended in 8f74a331 | An unseen order excused not only costs, but the count, the sorting, and a member's step time and resilience. Which wirings such a front has is rightly left unchecked. |
| The twin in `validation/fine/flows.py` (7a84e3b3) | Was looser, mended in 8f74a331 | It takes adapted loads from the product, and now asserts that no switch loses or invents bytes. Only `test_balancing` checks that the split is good. |
| `docs/guarantees.md` | No row is weaker than in 0.8.0 | Five promise more. Since 8f74a331 it also says that a front comes whole after an overruling order, that the new clause of `complete` leaves users' wirings out, and how PostgreSQL can lose a result. |
| Fronts at their orders' costs: `faults/checker.py`, the simulation, `test_campaigns`, `test_full_store`, `test_milestones`, `test_contenders`, `test_prefixes`, `test_fronts`, `test_agreement`, `test_saved_orders`, the old fixtures | Rightly changed | A front at prices that cannot be paid was the bug. They are as exact as before, and `faults/` and the simulation require the whole front after an overruling order. |
| `same_scores`, `reuses`, `sound_bounds`, `test_partition`, `following`, ties in `_owed`, proposals in `shows`, the rig's `saving` | Stricter | Each excuses less. |
| `without_unread_campaigns` (705af564) | Equal | It acts only on a stalled run, which fails by `resumes` all the same. |
| The exemptions for `weigh`, for `shuffles` in `genuine`, and the planted bugs and lies | Equal | They cover only new requests and inputs, or plant the same fault in changed code. |
| `test_until_settled` (06be9295) | Rightly changed | One more evaluation used to multiply the time limit, which was the bug. Run on that input, it now stops at 275 of 339, as documented. `test_extensions` holds the rule. |
| `test_recheck`'s twins and late finds, `test_stalled` (7433d11d) | Rightly changed | Sparing tied screens, and calling an exhausted search too short, were the bugs. |
| `test_picks_by_orders` | Rightly changed | The limit of 60 orders is gone, since every re-checked floor must be ordered. The set of orders is now exact. |
| `test_site`, `test_schedules`, `test_layouts`, `test_firmness`, `test_capped_orders`, `test_exports`, fsync and exit codes in `test_postgres` | Rightly changed | Each expected the bug, and is as exact now. |
| `test_yielding`, `test_run_folders`, `test_cards`, `test_future`, `test_load`, `test_hints`, `test_what_if`, `test_order`, `test_order_check`, `test_cuts`, `test_ownership`, `everything.yaml`, the redial in `test_postgres` | Equal or stricter | They follow new fields and interfaces. The full disk that `test_run_folders` used has its own test in `test_destinations`. |

## What 0.8.0 had loosened

| Item | Now |
| --- | --- |
| L1, put-off reports; L5, dropped screens; L6, unleased results; L7, eras | Strict xfails on the first inputs (705af564). The excuses stay in the other runs. |
| L2, the lone wiring | Restored: 8.8 passes (7433d11d). |
| L3, the number of re-checks | Strict xfails on the first bounds. |
| L4, the screen under the fine step | Restored for two seeds, and strict xfails for four. |
| L8, proposals | Restored nearly whole: an unanswered proposal excuses one wiring, and a refused one none. |
| L9, the rig's wait | Restored for a stalled search. Users' screens may still prove an idle partition, once the campaign has saved work of its own. |
| L10, orders; L11, a bound's cost | Restored in both checkers, and L11 in the server. The server still counts no two orders as a disagreement. |
| L12, neighbours before `settled` | Rightly looser: the documented rule is another, and on runs that it was not chosen on it settled none of 20 bad fronts. |
| L13, `test_tender` | The four lines' orders and seed 920 are restored. The fewest shuffles pass for one input and are a strict xfail for the other. The work budget's test went with its module. |
| L14, `test_power_limit` | Watts are restored, and the refusal is the product's own. The price is rightly looser, as a floor within one part of the order. |
| L15, first orders | Restored in all eight tests (4fa74ef7). |
| L16, moved seeds | Nothing is hidden: the first seeds pass, 930549 now does too, and 900020 is a strict xfail. |
| L17, old bills | Restored byte for byte, but for the order of 0.5.0's lines. A stored bill may differ only by being cheaper. |
| L18, `check_bills` | Bounded at 0.5%. |
| L19, carried errors | Restored, and passes (b215d33f). |
| L20, two scattered draws | The cause is mended (b215d33f), and a test with invented runs holds the step. The test on the real wiring still goes by the saved error. |
| L21, `test_sums` | Restored with drift, with a strict xfail for one case and for the bound of 1%. |
| L22, unlucky hashes | A strict xfail on the same wiring, against a final score. The bound of 4% stays beside it. |
| L23, 0.7.0's reductions | Six tests also run on today's defaults, less a few assertions that hold only for the old ones. The pinned bits of `test_stage` and the 3.3% of `test_hosts_out` rightly stay, as facts of that input. |
| L24, a long check | Restored on the first wiring, weight and effort. |
| L25, islands | Restored, with a strict xfail for a lone proposer. |
| L26, `test_takeover` | Rightly looser: segments of 20 scale with its log of 400 results, and no design ends a campaign whose every breeder dies within its takeover. |
| L27, `test_questions` and `test_copies` | Restored (8f74a331). All three were run on their first inputs (a budget of 100, a size of 8, and 12 rounds) and pass. |
| L28, `trust` | Rightly looser: going on alone lost saved results, the nodes cannot tell the safe case from that one, and the model allows `trust` only for exactly two unproven voters. |

## The later changes, to bfa0a82b

Another model, which wrote none of them, read these.

| Check | Verdict | Why, and what restores it |
| --- | --- | --- |
| `settled` in `validation/history/checks/picks.py` (67754ec9) | Rightly changed | It accepts only the words "no campaign", and only if a deletion that may have acted was sent before the answer. A refused deletion excuses nothing. |
| `test_evaluate_gives_the_order_s_cost_by_key_and_by_file` (bfa0a82b) | Was looser, now mended | The dear wiring could have only a screen, so `explain` might not meet a saved fine score at its floor. The test now saves that score first. Its bound of 10% is the same. |
| `test_evaluate_gives_it_for_another_campaign_s_key_too` | Relied on timing, now mended | It needed the search to have re-checked and ordered a wiring above its price. It now orders reused wirings until one is 10% dearer, where any excess did before. |
| `faults/clients.py`, `record.py`, `witness.py` and `worker.py` | Equal or stricter | A row's digest still covers every field, in two halves. A priced row is held to its order's figures. Invented results gain floors and failed orders. |
| `saving` in `faults/rig.py` | Stricter | Users' screens help only a campaign that has saved work of its own. |
| `test_history`, `test_real_processes`, `test_eras`, `test_jumps_of_eras` | Equal or stricter | Each old case is kept with its verdict. The removed lines are imports, a helper that moved, and an `assert` that became a `raise`. |
| The simulation's `checks.py`, `pool.py` and `test_simulation.py` | Equal or stricter | A whole front must come exactly when an order has overruled a price. `nothing_left_out` keeps its old test by prices, and gains one by orders. Each planted bug is still caught. |
| `exact_fronts` | Rightly changed | It is as exact, at the costs of the prefix's own orders. |
| `true_cursors` | Equal | `faults/` requires the whole front exactly after an overruling order. `validation/history` also allows it where a campaign has floors and no client saw that part of its log, which it cannot decide. Streams have no such excuse. |
| `bounds_beaten` | Stricter | In `faults/` a screen with only a floor no longer counts as beating a bound. The other two checkers count it at its order's cost, and refuse a finished front with a floor. |
| The xfails removed from `test_solver`, `test_lucky_finalist`, `test_spraying` and `test_tenants` | Stricter | Each test has its old input and bound. Spraying in the screen stays a strict xfail. Two tests of `test_solver` now run on today's defaults. |

## The changes after bfa0a82b

A third model, which wrote none of them, read every changed line of the tests, checkers and benchmarks, and every new test.

| Check | Verdict | Why, and what restores it |
| --- | --- | --- |
| "Worst failure" in `validation/screen/twin.py` (539e9531) | Was looser, now mended | It rightly leaves out a leaf that is a whole plane, but nothing naive then checked what is scored in its place. The twin now holds that outage's paces to those of the wiring without the switch. Run on the 25 such wirings among 1,200 seeds, the largest difference was 4e-12. |
| `challengers` in `validation/history/checks/picks.py` (af117a97, 03e76e7e) | Was looser, now mended | Past 200 fine scores it follows the product's [narrower rule](race-peers.md), which is a weaker promise than 0.8.0's and is documented as one. But it had dropped the gap among peers, and no test reached it. It now has that gap for peers within 5% of the best, and `tests/faults/test_owed_rechecks.py` plants an owed wiring for each half of the rule. |
| `test_equal_jobs_agree_with_copies_and_nearly_equal_ones_nearly` (3990e829) | Was looser, now mended | It had compared a mix's whole score with that of `copies`, and then only the packed step. Every figure is held to 1e-9 again, except the fine stage's scattered step. That has other draws, differs by 0.1%, and is held to 0.2%. |
| `figures_by_ordering_all` in `validation/quotes/fronts.py` (2faa007f) | Was looser, now mended | It passed over every solver's fault, an order that fails its check included. Now it passes over only a search that gave up. |
| `test_a_wiring_has_an_order_unless_it_is_proved_that_it_cannot`, in place of an xfail | Rightly changed | The old test asked that the price alone prove it. The new one has the same input and accepts only a proof. That proof is the product's own programme, and nothing independent confirms it. |
| The reader of `benchmarks/uneven_reads.py` (ea9c94fd, 11d0ecb3) | Rightly changed, and not comparable with earlier runs | It leaves a silent server as the client does, and a read's time still counts its failed tries. It asks for no signs of life, so it also leaves a server that works for over 3 s, which the client would not. |
| `benchmarks/fine.py` (aef689eb) | Rightly changed, and not comparable with earlier runs | It no longer times the screen, which 98% of a search's fine scores are handed. A user's own fine score still makes it. |
| `benchmarks/samples` (acbc83dd), on no author's list | Stricter | The new samples have fronts with confirmed failures, which cost bounds more. Only runs on the same samples can be compared. |
| The removed xfails of `test_future`, `test_site`, `test_islands`, `test_long_catalogues`, `test_one_failure`, `test_together` and `test_worst_switch` | Stricter | Each keeps its input and bound, and several gained cases. |
| `test_uneven_experts_add_nothing_to_the_bytes_of_a_whole_all_to_all` | Rightly changed | It had counted each GPU's message to itself. Its tolerance is the same. |
| `test_exported_parts`, `test_report`, `test_what_if`, and the jobs' sizes in `test_together` | Rightly changed | Each expected the bug, and is as exact now. |
| `test_fronts`, `test_picks_while_archiving`, `test_payable_fronts` | Equal | Each now makes the dear order that it needs, and does not wait for a search to find one. Their assertions are the same. |
| `test_coverage`, `test_missed`, `test_floors`, `test_segments` | Equal | The first two count the same wishes in their new place. `test_floors` keeps its old cases, and a new test holds what `test_segments` no longer waits for. |
| `test_cages`, `test_screening`, `test_paces`, `test_detours`, `test_balancing`, `test_alike`, the callers of `Repricer.price`, the simulation's small limits | Equal or stricter | They follow new interfaces. |

**Timing.** Two tests of `tests/service/web/test_places.py` needed a regular wiring to have no fine score, though a search could have found it. They now use an uneven one. That file's beaten wirings are ample: four searches each left 29 or more off their pages. The capped search of `test_short_searches` saved the same three wirings in two runs, and any one of them passes it. The other new tests run on a virtual clock, or use no processes.

**A failure that came and went.** The simulation's seed 4 broke `exact_fronts` at 2484bedf. [Its cause](bugs/archive-on-full-disks-drops-what-an-order-brought-back.md) was removed, but a rarer form of it was left, which is now mended too.

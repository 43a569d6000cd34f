# The search misses good wirings, and can call such a front `settled`

Kind: wrong answer. Status: open.

Found by the project's own [journal](../missed-families.md). Every seed missed a tier folded by six on one campaign, and a plain two-tier fabric on another.
Eight of 39 runs that missed an aim said `settled`.

Cause: Regular wirings were drawn at random, with folds that were powers of two. The verdict read only the search's own history, which cannot show what was never tried.

Fix, in part: Folds come from the cluster's divisors too. Plain wirings are [listed](../../docs/search.md#the-list), and then the neighbours of a cover of the front.
No campaign is `settled` until both are done. A [second attempt](../climbing.md) recorded what was still missed, listed five more structures, and gave most proposals to the
neighbours of recent finds. A long list is now owed only in part, so that a large catalogue's can be finished.

Open: The aims are [not met](../../docs/search.md#how-much-it-finds). On the campaign that it was tuned on most, the share matched rose from 62% to 96%. **On three of the four small campaigns that were held out, the search is now
worse than 0.4.0's.** These are the shares that the worst seed matched after 50,000 evaluations. The last column is the search before the second attempt, with one seed.

| Campaign | Now | 0.4.0 | The first attempt |
| --- | --- | --- | --- |
| `384-pipelines` | 94.9% | 91.8% | 91.2% |
| `512-experts` | **99.1%** | 99.9% | 99.9% |
| `1152-racks` | **97.1%** | 99.0% | 99.2% |
| `2048-two-cards` | **93.8%** | 96.4% | 98.5% |

Two or three seeds cannot show how much of that is chance. On those three, the best seeds matched 99.7%, 99.5% and 98.7%. One seed of `2048-two-cards` missed a plain fabric that 0.4.0's search found within 4,000 evaluations:
`Attached(400, 48, copies=2, stride=2)` under `Upper(0, 800, 5, 7, planes=2, plane_stride=2)`. The list cuts planes by port, or by port and rail, and never by rail alone. No move changes
planes and their stride at once. That is the next thing to add.

No run that missed said `settled`. Only one of the seven others does, though most should.

Test: `tests/search/test_missed.py`, `test_climber.py`, `test_survey.py` and `test_coverage.py`. Two are expected to fail: that fabric, and an irregular wiring far from the front.

Cost: The breeder's own time is about a quarter more than 0.4.0's. A new breeder proposes again whatever on the list was not saved, which takes workers' time but no budget.

## What the first attempt measured

**The aims are not met, and the gain is not shown in general.** These are short runs by `benchmarks.search.run --methods outsourced --slow-s 1`, with the model of 0.4.0. No whole budget was
run, and no re-checked front was measured. A reference pools only the runs in its campaign's rows, and one of 60,000 or 80,000 for `unlike-nics` and `1016-tenants`, so it is lenient.
Each cell is the worst seed's share matched, share near the fastest and overpay, and the mean processor seconds.

| Campaign | Seeds, evaluations | Before | With the list and the neighbours |
| --- | --- | --- | --- |
| `racks-72-experts`, which prompted the folds | 1, 12,000 | 92.9%, 78.1%, 17%, 276 s | 97.5%, 98.8%, 1.1%, 327 s |
| `racks-72-quad` | 1, 20,000 | 100%, 100%, 0%, 370 s | 100%, 100%, 0%, 387 s |
| `unlike-nics` | 1, 20,000 | 62.1%, 77.3%, 53%, 249 s | 53.9%, 72.4%, 73%, 282 s |
| `1016-tenants` | 2, 20,000 | 97.2%, 97.6%, 3.9%, 58 s | 96.5%, 95.8%, 3.2%, 51 s |
| `256-hashed` | 2, 20,000 | 81.8%, 84.1%, 5.0%, 44 s | 86.1%, 94.7%, 3.1%, 61 s |
| `256-hashed` | 3, 60,000 | 93.5%, 99.1%, 1.8%, 228 s | 92.0%, 97.3%, 3.1%, 229 s |

Of the new search's 14 runs, which include two of `288-forwarding`, all said `moving`. So none that missed said `settled`, but neither did the five that met the aims
against these pools. Of the old search's ten, only the one of `racks-72-quad` said it. On `1016-tenants` the list and the neighbours were done by 10,000 evaluations, and stayed so.

Wrong guess: that the neighbours of the front would close the long tail. At 60,000 evaluations on `256-hashed` they made no gain that three seeds can show.

The tester of the search's endings saw `settled` on real runs: 64 GPUs with one switch and one NIC at 30,000 evaluations, also after an extension by 1,000, and
`examples/256.yaml` at 40,000 and a quote of 10,000 more. With twelve switches of four speeds and four NICs on racks of 72, the list has 186,000 wishes,
so the default budget was unlikely to finish it.

# The search misses good wirings, and can call such a front `settled`

Kind: wrong answer. Status: open.

Found by the project's own [journal](../missed-families.md). Every seed missed a tier folded by six on one campaign, and a plain two-tier fabric on another.
Eight of 39 runs that missed an aim said `settled`.

Cause: Regular wirings were drawn at random, with folds that were powers of two. The verdict read only the search's own history, which cannot show what was never tried.

Fix, in part: Folds come from the cluster's divisors too. Plain wirings are [listed](../../docs/search.md#the-list), and then the neighbours of a cover of the front.
No campaign is `settled` until both are done. A [second attempt](../climbing.md) recorded what was still missed, listed five more structures, and gave most proposals to the
neighbours of recent finds. A long list is now owed only in part, so that a large catalogue's can be finished.

That attempt left the search worse than 0.4.0's on three of four small campaigns. The climber had taken the turns in which breeding found other plane cuts, full switches
and second networks, and had no moves for them. A [third attempt](../climbing.md#mending-the-regression) added those moves and five kinds of listed wirings, and gave breeding more turns again.

A [fourth attempt](../composition.md) composes networks, moves them together, shares the local search among niches and puts the plainest wirings first on the list. On the benchmark's team 03, at equal work,
the worst of three seeds went from 80% to 95% matched, and from 83% to 92% near the fastest.

A [fifth attempt](../preselection.md) adds moves that redesign a whole network, ranks several candidates for each proposal by a learned model, and tries every shape that many finds lead to.

A [sixth attempt](../islands.md) names the families that whole runs miss, and gives each kind of structure an island. It gained on team 03 in single runs, and still missed the aims.

A [seventh attempt](../finding-families.md) puts islands in the product, lists leaves that divide the cluster evenly, and lets dearer wirings be screened. On team 03 the fine front went from
93% matched and 12% overpaid to 98% and 3%, with one seed each. It has its costs, and what is left to try. Its tests are in `tests/search/test_islands.py` and `test_missed.py`.

An [eighth attempt](../whole-parts-and-pairings.md) adds parts at a useful size and recombines the front's members. Its tests are in `test_additions.py` and `test_pairings.py`.

Open: Some fronts [still miss the aims](../../docs/search.md#how-much-it-finds). None of those said `settled`, but the verdict still cannot see a niche that was never tried.

After the third attempt, under 0.5.0's model, the aims were missed on `384-pipelines` and `2048-two-cards`. **On the latter, one seed of four matches less than any of 0.4.0's four.** It missed
`Attached(400, 23, stride=8)` in a mesh of 12, beside `Attached(200, 65, stride=8)` in a mesh of 4. No listed mesh had more bandwidth than its leaves' GPUs. The run had a listed
pair near the front, but made only seven tries in its niche. Pairs in which one mesh has a third of its switch for GPUs are now listed, among them that mesh of 12 with 22 GPUs a leaf.
They add 32 wishes to that campaign's 4,705. The searches were not run again, so the figures are from before.

No final run that missed said `settled`, and half of the others did. That is no proof: two trial versions said it on `512-experts` with 98.7% and 98.8% matched.

Test: `tests/search/test_missed.py`, `test_preselection.py`, `test_climber.py`, `test_transplants.py`, `test_survey.py` and `test_coverage.py`. One is expected to fail: an irregular wiring far from the front.

Cost: The breeder's own time is about 60% more than 0.4.0's. A new breeder proposes again whatever on the list was not saved, which takes workers' time but no budget.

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

Tests of the search's endings saw `settled` on real runs: 64 GPUs with one switch and one NIC at 30,000 evaluations, also after an extension by 1,000, and
`examples/256.yaml` at 40,000 and a quote of 10,000 more. With twelve switches of four speeds and four NICs on racks of 72, the list has 186,000 wishes,
so the default budget was unlikely to finish it.

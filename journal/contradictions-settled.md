# Settling the manual's contradictions and dropped promises

A reader listed what 0.6.0's manual promises, and held that against 0.5.0's and against itself. Each line was then checked in the code and its tests.
Where the product fell short of the stronger statement, that is a bug with a file in `bugs/`. Where it kept a promise that the shorter manual had lost, the manual states it again.

## Kept all along, and stated again

| Promise | Test |
| --- | --- |
| Only a lease's holder can renew or report it | `test_it_cannot_end_another_workers_task` |
| A repeated parameter gets 422 | `tests/service/api/test_once.py` |
| One team's uploads leave a parser free | `test_a_teams_uploads_share_one_part_however_its_tokens_are_spelt` covers the memory. The parser was only read, in `api/offload.py`. |
| Workers' connections are kept at the limit | Only read, in `system/callers.py` |
| Callers that never back off do not stop a server | `tests/service/core/test_doorway.py` |
| No command replaces an input through a link | `tests/cli/test_destinations.py` |
| `--from-disk` refuses a folder that is in use or another cluster's | `test_a_disk_that_is_in_use_another_s_or_old_replaces_nothing` |
| A node refuses a data folder that is in use | `test_no_copy_of_a_node_s_folder_opens_the_data_that_is_in_use` |
| A damaged kernel is compiled again | `test_a_cached_file_that_is_damaged_in_any_way_is_compiled_again` |
| A stopped evaluator is replaced | `test_an_idle_evaluator_that_is_killed_or_stopped_is_counted` |
| A command exits at once on 507 | `test_a_full_store_is_reported_at_once_unless_another_server_has_room` |
| A filter that the pick passes never changes it, on the same saved scores | `test_a_filter_that_the_knee_passes_leaves_it_the_pick` |
| The same seed and order of results give the same proposals | `tests/search/test_explorer.py` |
| A genome and its cable list export the same files | `test_a_genome_and_its_cable_list_give_the_same_files`, which is new |
| Doubled speeds halve transfers, and names and the order of rows change no bit | `tests/simulate/test_evaluator.py` |
| The knee's formula | `report/ranking.py` |

A list with its rows reversed seemed at first to export other cables than its genome. The rows that were compared only swapped the names of switches that the wiring cannot tell apart.

## The product fell short

| Weaker statement | Now |
| --- | --- |
| After a restore, only cursors skip nothing, and positions are unique only with a right clock | A bare position is answered rightly or refused, whatever the clocks say. That [a kept one is refused](bugs/kept-position-is-refused.md) is an open bug. |
| `archive` took a position that the backup lacks | It is refused, like any bare position on a restored cluster. |
| Only each textbook family's fastest is sure of a re-check | Each family's own front is re-checked again. |
| The band stops at 600 s | It [goes on until the front stops gaining](re-checking-to-the-end.md). |
| `ep_overlap`, `lossless_classes` and port failover had caveats in place of defaults | The first must be stated, the second is one, and the pick names the third. |
| Five open bugs, and steps that grow with faster GPUs, had become limits | The README lists each as an open bug, and each has a test that is expected to fail. |
| The search misses wirings and never settles, saved errors understate short cuts, a starved or slow node keeps its work, recovery misses its times, and a wiring can be computed twice | Each is fixed, or is in the README's known issues. |

## The sentence was wrong

- `complete` left out `minutes` and `core_hours`, which are the user's own limits.
- `refuses` left out a campaign that its user has closed. An import may be as large as an evaluation.
- `private` said "at once", and the API's page "3 s". Both mean that revoking returns only when no server takes the token. A worker saves a score that it already had under its own token.
- A secret is shown again to a repeat of the request that made it, or a lost answer would leave a token that nobody has.
- An agent never saves a crash. A `failed` result is a fact about a wiring: some draw leaves it no route.
- A slow disk delays commits only while the quorum needs it. Its node's servers are another matter.
- `export` with a role settles the pick, and so may add results.
- Old campaigns take no new scores, so "score it again" means in a campaign that starts `--from` one.
- Textbook builds, and most other wirings, may get only a bound.
- A proposal is re-checked unasked only while its campaign runs.
- Four formats read back, and only within a list's limit of 2,097,152 links. `order`, `racks` and `routes` were tried, and are refused.
- The changelog of 0.6.0 counted two narrowed promises for three, left out the bus bandwidth that is 83% off, and said that `final` tries every suspect failure.

## Changed on purpose

One release runs at a time, and bounds spend the budget. The search's own slow proposals may stay put off, but the status counts those that could matter, and is then not `settled`.
A power cut beside an absent node waits for `trust`, since going on could lose results. A settled pick leaves out others' later results, or it could change between being shown and being ordered.

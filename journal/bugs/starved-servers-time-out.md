# With a twentieth of a core, a server's health checks and requests time out

Kind: broken promise. Status: fixed.

Found by the author of [the fix for starved machines](saving-stops-on-starved-machines.md), and then by CI, where `test_promises_are_kept_on_one_core` failed once.
A server that was saving results failed every health check for 120 s, each of which waits 3 s. Statuses and cancellations then took up to 14 s each, so the final log was not read in time.

That run's `durable` lines came only from the missing log. Its 13,822 acknowledgements of 6,896 results agree with one another, and no status counted fewer than had been acknowledged.
Later streams covered 2,742 of those results, and lacked none. The others cannot be checked, as the store is gone.

| Cause | Fix |
| --- | --- |
| A health check made a read of its own, which waited behind all others for up to 7 s. | It passes as soon as a majority answers any read or commit of that server. |
| On busy machines reads go one call at a time, and the next call left before the callers of the last had woken. So each read of a request waited out two calls. | The call waits three turns of the event loop. |
| Breeders read their logs and wrote their notes as fast as they could, which was about half of a server's calls to the store. | They rest up to 4 s while the server's timers are late. |
| Each supervisor's upkeep took as much of the core as its server did. | It rests up to eight times as long while it waits for a processor. The watch for a lost majority shares the status that the mark asks for. |
| While a template did its imports, each waiting fork read about every process of the machine, three times a second. That was an eighth of a starting server's time. | Children are looked for only if the template has not computed. |

In traced runs, a read of the store took about 7 s beside two busy loops. It now takes 2 to 4 s beside four or eight.
These are all the runs of the test's scenario, with busy loops on its one core. Other work on the machine varied, and the runs that failed before did so as in CI.

| Busy loops | Passed before | Passed after |
| --- | --- | --- |
| 0 or 1 | 2 of 2 | |
| 2 to 4 | 3 of 5 | 2 of 2 |
| 6 | 1 of 2 | 1 of 1 |
| 8 | 0 of 2 | 4 of 4 |
| 12 | 0 of 1 | 3 of 3 |
| 16 | | 0 of 1 |

Five of the runs after it used a draft in which the supervisor's own round and its check of withdrawn keys rested too. With 16 loops, a restarted node was not healthy within 120 s. Its imports take most of that time.
With 12, one run came close to failing, because [a server takes on every read](starved-servers-take-on-every-read.md).

A wrong guess was that [ending the reads whose callers have left](reads-go-on-for-callers-who-left.md) would help the health checks.

Cost: a starved node takes up to eight times as long to notice a doubted key, a slow or full disk, or a peer's news. Its campaigns' notes lag, and their searches hear of results up to 4 s later.
Reads still need [two copies](../two-copies.md), and the mark is kept as often as before.

Tests: `tests/service/core/test_starved.py`, `test_reads_in_a_row_do_not_each_miss_a_call` in `tests/store/test_overload.py`, and `tests/service/pool/test_watch.py`.

## The same limit, met again

Before 0.6.0 the test failed once more: a restarted node was not healthy within 120 s. Four seconds after the restart, another fault run had started a cluster on three cores that included the test's.
Acknowledgements fell from 579 to 8 in ten seconds. No process of the node was restarted, and it logged no step twice. Single runs of the same fault, in seconds from the restart:

| The core | Starts its member | Votes | Serves |
| --- | --- | --- | --- |
| The run's own | 9 | 11 | 18 |
| With 30 busy loops from a few seconds after the restart, which left the run under a third of it | 27 | 36 | 73 |
| In the failed test | 38 | 66 | It took requests at 97 and partitions at 115, and answered one with 200 at 125. |

The failed run's share of its core was not recorded. A wrong guess was that a start had become dearer. In processor time, before and after the latest changes, imports take 0.77 and 0.74 s for a node, 0.81 and 0.74 s for a server,
and 0.36 and 0.38 s for a breeder. Nothing was changed, and the test then passed its one run on a core of its own.
A [later measurement](../restarts-on-starved-cores.md) shows that such a restart waits only for the processor.

Before 0.7.0 it failed again, at its first start: the nodes voted after 74 to 86 s, and were not healthy at 120. Half a minute earlier, a check had started five other nodes on two cores that included the test's, and the machine's load was near 60.
Health checks had also become stricter, so the start was timed before and after that change. The first request was sent after 18 and 12 s, or 16 and 21 s beside a busy loop, in one run each. Nothing was changed, and starvation is again inferred.

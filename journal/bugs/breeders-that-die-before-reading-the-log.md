# A campaign never ends while each of its breeders dies before it has read the log

Kind: hang. Status: fixed.

Found by the project's own journal ([taking over a search](../taking-over-a-search.md)). Such a campaign goes on saving, and its status says
that its search died, [or is being read](silent-while-breeders-die-with-their-servers.md). It ends once one breeder lives as long as reading takes, which was up to 27 s on a busy cluster.

Cause: Every successor reads from the start. `done` says that the re-checks cover the whole log, so only one that has read it all may write that.

Why it stayed open: Progress across deaths needs the search's whole state saved as it reads: the population, the screened designs and the
re-check's model. Ending from the bookmark alone could give a wrong `done`.

Such a snapshot was tried in process, by pickling the search after it was told a log of real proposals for 1,024 GPUs with invented scores. Its space and its local functions
cannot be pickled or were left out, so these costs are too low if anything:

| Results | Reading the log, in core-seconds | Loading a snapshot | Writing one | Its size |
| --- | --- | --- | --- | --- |
| 10,000 | 0.29 | 0.19 | 0.66 | 2.8 MB |
| 20,000 | 0.64 | 0.30 | 1.23 | 5.4 MB |
| 40,000 | 1.10 | 0.58 | 2.21 | 10.8 MB |

Loading grows with the log too, so breeders that die twice as often would still never end. Writing takes twice as long as the breeder's reading,
so a short-lived one would seldom finish that either. The server's share of a replay, which a snapshot would spare, was not timed. It was not built into the service.
Today's fault costs time, is shown, and needs deaths at least twice a minute.

A sieve was tried too (`experiments/sieved_replay`). Each breeder would note which results the front beats by a margin in cost, and its successor would skip them, so reading would get further at each life.
On one real log of 5,000 wirings of `examples/256.yaml`, a new search that was told all of it asked for 13 more re-checks. Told the sieved log, it did this:

| Margin | Share of the log read | Of those 13, not asked for | Families in its status, of 35 |
| --- | --- | --- | --- |
| 3% | 41% | 7 | 34 |
| 10% | 57% | 6 | 34 |
| 30% | 82% | 13 | 34 |
| 100% | 99% | 8 | 35 |

At the last wiring, each sieve asked for the same 122 as the whole log. But the last re-checks differ, even where nearly nothing is skipped. So it would trade a wait for another ending, and read at most 2.4 times as fast.

Smaller ways were weighed, by reading the code:

- A forked copy of the breeder, to go on from. It dies with its server, so it covers only the deaths of a breeder alone, and holds a second copy of the search's memory.
- Ending as `failed` after some such deaths. Passing faults would then stop a campaign that today ends by itself.
- A quicker replay. That raises the rate of deaths that it takes, and leaves the hang.

Fix: breeders store [segments](../checkpoints-of-a-search.md), also while they read, so each successor gets further. One must still outlive its own takeover, which is a [limit](../../docs/guarantees.md#other-limits) of the fault model.

Test: `tests/service/core/test_takeover.py`.

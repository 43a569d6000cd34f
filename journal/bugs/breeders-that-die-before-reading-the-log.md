# A campaign never ends while each of its breeders dies before it has read the log

Kind: hang. Status: open.

Found by the project's own journal ([taking over a search](../taking-over-a-search.md)). Such a campaign goes on saving, and its status says
that its search died, [or is being read](silent-while-breeders-die-with-their-servers.md). It ends once one breeder lives as long as reading takes, which was up to 27 s on a busy cluster.

Cause: Every successor reads from the start. `done` says that the re-checks cover the whole log, so only one that has read it all may write that.

Why it is open: Progress across deaths needs the search's whole state saved as it reads: the population, the screened designs and the
re-check's model. That is a new stored format of tens of megabytes, written again and again, whose errors would give a wrong `done`.
Ending from the bookmark alone would too. Today's fault costs time, is shown, and needs deaths at least twice a minute. No fix was built.

Smaller ways were weighed, by reading the code:

- A forked copy of the breeder, to go on from. It dies with its server, so it covers only the deaths of a breeder alone, and holds a second copy of the search's memory.
- Ending as `failed` after some such deaths. Passing faults would then stop a campaign that today ends by itself.
- A quicker replay. That raises the rate of deaths that it takes, and leaves the hang.

Test: `tests/service/core/test_takeover.py`, expected to fail.

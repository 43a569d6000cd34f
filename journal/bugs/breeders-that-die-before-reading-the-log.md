# A campaign never ends while each of its breeders dies before it has read the log

Kind: hang. Status: open.

Found by the project's own journal ([taking over a search](../taking-over-a-search.md)). Such a campaign goes on saving, and its status says
that its search died, [or is being read](silent-while-breeders-die-with-their-servers.md). It ends once one breeder lives as long as reading takes, which was up to 27 s on a busy cluster.

Cause: Every successor reads from the start. `done` says that the re-checks cover the whole log, so only one that has read it all may write that.

Why it is open: Progress across deaths needs the search's whole state saved as it reads: the population, the screened designs and the
re-check's model. That is a new stored format of tens of megabytes, written again and again, whose errors would give a wrong `done`.
Ending from the bookmark alone would too. Today's fault costs time, is shown, and needs deaths at least twice a minute. No fix was tried.

Test: `tests/service/core/test_takeover.py`, expected to fail.

# Bounds that no screen dominates

A bound is dominated by a saved screen when it is made. New prices, or a restore that loses the rival, can undo
that, and a front might then lack the wiring. So a campaign is not `done` until each such bound is screened.

| Option | Verdict |
| --- | --- |
| Trust workers, and check only after a takeover or a new quote | It rests on knowing every way in which a rival can vanish |
| Compare each bound with the front as it comes | A front has thousands of members, and the breeder has 67 µs for all that it does with a result |
| **Sort 2,048 bounds with the front at once** | If no bound is non-dominated among them all, then a screen dominates each. That is the usual case, and takes one sort. |

If some are open, the best layers are screened first, 256 at least, and the rest are checked again against the new
front. Screening all at once would take one round trip, but after a change of prices one good screen can close many
bounds. That trade was not measured.

Such a screen goes through the re-checks' queue, as it spends no budget. It is left out of a bookmark, since a successor
that has not read the bound could not take the task back from a lost worker.

## Rivals

The whole front has up to 100 kB. Sent to 125 agents at each change, that would be tens of MB a second for each campaign.
An old front is sound, so a new edition waits until the last one's bytes are paid for, at 4 MB a second. Each offer has its own
editions: with one for all, a losing offer's wirings would be dropped as beaten by the winner's.

# The API, the client and `run`

## Slow work leaves the server's process

The event loop that answers users also acknowledges results. Reading a 393,216-row cable list beside a
stream of small round trips (`python -m experiments.offload.where_to_parse`, busy machine):

| Where | Round trips a second | Longest |
| --- | --- | --- |
| On the loop | 11 | 1,671 ms |
| In a thread | 8,761 | 46 ms |
| In another process | 52,901 | 6 ms |

A thread was less bad than expected, since much of that parser is array code that lets go of the
interpreter's lock. It still took five sixths of the loop's throughput. A process costs memory and
about a second to start, so each server starts one ahead of need: a mistake must be named within two
seconds, the first time too.

## Tokens are looked up on every request

A cache would save one small read of the store, at the price of a revoked token that works for a
while and a rule about how long. Every read of a campaign already makes a linearizable read, so there
is no cache. A worker's connection is one long request, so it is looked up again every 10 s.

## A broken stream must look broken

An error line at the end of a results stream would be missed by any client that doesn't know of it,
and a killed server writes none. Leaving out the last chunk is noticed by every HTTP client. The
Python client holds back a position's results until the next position begins, so it can resume with
`after` and needs no offset within a position.

`extend` takes the new total rather than an increment, so that repeating it is safe. `archive` takes
the last position that the caller holds, so the service never drops a result that was saved between
the download and the request.

## `run` is a client too

`run` starts the server and the worker as child processes and talks HTTP to them. Calling the service
in its own process would save about 2 s of start-up, but the progress bar, the server and the agent
would share one interpreter, and `run` would need its own code for waiting and for writing results. As
it is, a run's folder, an archive and a live campaign are read through one interface, so `front`,
`audit` and `report` work on all three.

## A proposal that the campaign already has

Vendors mostly propose textbook designs, which every campaign scores first. A key is saved once and
its result never changes, so the commonest proposal was the one that reports did not show as the user's.

| Option | Cost |
| --- | --- |
| The page remembers the key in its query | Tried first. A reload, the terminal and `report.html` all lost it. |
| Save a second result with the source `user` | Breaks one result for each key, which the audit checks. |
| Note the key beside the log | Showing it needs a lookup for each key, and fails once the campaign is archived. |
| Note a copy of the result beside the log (chosen) | About 1 kB a proposal, and one more small read for each page. |

Only cable lists are noted. A genome or a name is how people look a saved wiring up, and that request
stays free of writes.

## A new quote

Which fields leave scores valid is a list of those known to be harmless, so a field that is added
later stops reuse rather than giving a wrong answer.

The first version reused nothing if `host_gbps` changed. But that defaults to the fastest NIC's total,
so adding a faster NIC, one of the commonest new quotes, threw every score away. The host link cannot
bind a GPU whose ports add up to no more than it, so those wirings are reused, and a test holds them
to fresh scores bit for bit.

Results are priced from the summary that each carries. If the floor changes, or the cheapest cable
changes within one of the summary's bands of length, the wiring is built again. That is exact too, but
takes 6 to 11 ms a wiring at 16,384 GPUs (49 ms under `survive_any_switch`), so minutes for 100,000.
With cable prices moved at random by up to 30% in eleven catalogues, 9 of 2,640 pricings needed it.

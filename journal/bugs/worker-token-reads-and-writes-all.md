# A worker's token could read every team's running campaigns, and save invented scores unseen

Kind: security. Status: narrowed, and still open. `tests/service/core/test_unleased_results.py` is expected to fail.

Found by reading the project's own docs and journal. Neither `need` nor `submit` asked for a lease, in any campaign that was not archived.

Campaigns that have stopped were closed first:

- A server gives out a campaign only while it is running or has a user's evaluation there. Refusing at once would end a user's task whenever routes
  are stale, and silence would leave stale tasks on a worker for ever, so it is silent for 10 s and then says that the campaign is gone.
- An evaluation first notes its design and stage in the store, and a partition looks for that note before it saves a result in a campaign that has stopped.
  It costs a commit and about 100 bytes for each design that is evaluated. It [holds only while a request waits](asked-note-stays-for-ever.md).
- A worker [cannot end or answer another's task](worker-ends-another-workers-task.md).

For running campaigns, a worker's token can now be limited to teams, and `audit --rescore` finds an invented score on a front or behind the pick.
[Trusting workers](../trusting-workers.md) has the designs that lost.

A limit is left, which no design removes: within its teams a worker can save a falsely bad score, and that hides a wiring. The audit now [samples](audit-misses-falsely-bad-scores.md) for those.
The old test asked that a result needs a lease. That would stop nobody, since any worker gets one by asking, so tests of the two cures replace it.

No fix exists. A server can know a score only by computing it, and whoever holds one token can be every worker that it asks.
Scoring the decisive results again before `done` was tried: for 3,000 evaluations of `256.yaml`, its 433 results took 37 core-seconds, against 104 for the campaign.
That catches a faulty machine, but not a liar, who may be asked both times, and whose falsely bad scores never become decisive. Only the buyer's own machine is outside the token's reach, and that is `audit --rescore`.

Tests: `tests/service/core/test_workers_rights.py` and `tests/cli/test_rescore.py`.

## Saving only what was leased

This was weighed again for 0.9.0, by reading the protocol. Nothing was built.

| Design | Why it does not close the bug |
| --- | --- |
| The breeder signs each lease, and a partition checks the signature | A lease names a design. Its key is known only once a worker has built it, and servers do not build. So one lease would vouch for any key. |
| The same, with each lease spent once | A key's partition depends on the key, so no one partition sees all the uses of a lease. Each result would wait for its breeder, and none could be saved while that is down. |
| A partition takes a result only from the holder of its claim | Any worker gets a claim by asking. Claims are also lost with their partition, so finished work would be thrown away after each failover. |

What such a result could do to others has been narrowed instead: one under an unknown offer [no longer fails its campaign](unknown-offer-fails-a-campaign.md).

# A worker's token can read every team's running campaigns, and save invented scores in them

Kind: security. Status: open.

Found by reading the project's own docs and journal. Neither `need` nor `submit` asked for a lease, in any campaign that was not archived.

Campaigns that have stopped are closed:

- A server gives out a campaign only while it is running or has a user's evaluation there. Refusing at once would end a user's task whenever routes
  are stale, and silence would leave stale tasks on a worker for ever, so it is silent for 10 s and then says that the campaign is gone.
- An evaluation first notes its design and stage in the store, and a partition looks for that note before it saves a result in a campaign that has stopped.
  The worker protocol is unchanged. It costs a commit and about 100 bytes for each design that is evaluated. The note stays, so a worker that knows such a
  design can still save results under it. While a server of an older release runs, which writes no notes, none is needed.

A worker [cannot end or answer another's task](worker-ends-another-workers-task.md).

Running campaigns are open. Leases are kept by the breeder's server, and results are saved by a partition's, so a lease would have to be signed, which breaks the
documented protocol that the fault harness and outside workers use. It would not stop a worker that means harm: any worker may ask for any running campaign's tasks,
and only a worker can tell a design's key and scores. A record in the store of who was given tasks would leave the protocol as it is, but one `ask` would earn that record too.
`docs/api.md` says what is trusted.

Two ways are left, and neither was built. A worker's token for each team would end the reading across teams, but also the shared pool of workers, and is a new feature.
Having a second worker repeat each score would double the work, and one token can pose as any number of workers.

The tests are in `tests/service/core/test_workers_rights.py`. The one for running campaigns is expected to fail.

# A worker's token can read every team's campaigns, and save invented scores in them

Kind: security. Status: open.

Found by reading the project's own docs and journal. Neither `need` nor `submit` asks for a lease.

Reading is narrowed: a server gives out a campaign only while it is running or has a user's evaluation there. Refusing at once would end a user's task
whenever routes are stale, and silence would leave stale tasks on a worker for ever, so it is silent for 10 s and then says that the campaign is gone.

Saving is open. Leases are kept by the breeder's server, and results are saved by a partition's, so a lease would have to be signed, which changes the
documented protocol that the fault harness and outside workers use. It would also gain little: any worker may ask for any running campaign's tasks,
and may lie about their scores. `docs/api.md` says what is trusted.

The tests are in `tests/service/core/test_workers_rights.py`.

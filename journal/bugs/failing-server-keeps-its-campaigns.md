# A server that cannot run a breeder keeps its campaigns for ever

Kind: hang. Status: fixed.

Tests of the core under faults found it by reading, and showed it on three real nodes with
`python -m validation.unfit_owners descriptors`. One node's server is out of file descriptors. The
campaign that falls to it stays `queued` at 0 with no message, while the other two nodes finish theirs in
10 s and then idle. With `kills`, that node's breeders are killed again and again, as on a machine that is
out of memory, and its campaign had 49 of 1,500 results after 50 s. With `none` all finish. This breaks
`resumes`.

The cause: when a shell ends with an error, `_takeovers` in `service/ownership/manager.py` gives the
assignment a new epoch on the same server, 66 times in those 50 s. `plan_campaigns` never relieves an owner
whose heartbeat goes on, and nothing counts the failures.

The fix passes such a campaign on to another server, and `descriptors` then finishes. The test is in `tests/service/core/test_unfit_owners.py`.

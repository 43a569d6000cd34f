# Results change their positions after a reboot on a full disk

Kind: wrong answer. Status: fixed.

Tests of the core under faults found it by reading, and showed it with `validation/era_in_a_full_store.py`.
A lone node's disk fills, the machine is rebooted, and space is then freed while the supervisor is slow. In two runs of
two, over 100 results that a client had read at positions such as 138 were afterwards at 221460502702592. This
breaks `durable`, and a client that follows with `after` gets them twice. If the space is freed before the reboot,
nothing moves. With a quick supervisor on a memory-backed disk, six tries showed nothing.

The cause: the reboot begins an era, but `Ledger.begin_era` cannot record it in a store that refuses writes, and
`MemberKeeper._serve` starts the servers all the same, with a `Numbering` that lacks the era's jump. Once there is
room, the record lands while those servers commit. Until the supervisor has restarted them, they give out positions
that every later server adds the jump to. An era of several nodes should be open to the same, for as long as any
one supervisor takes to see the record. That was not run.

The fix: servers that start before the record look for its key after each call to the store, and give no answer once it is there.
They cannot simply wait for it, since deleting through them is how a full store gets room. A role, which a full store does take, was
tried on paper, but several nodes cannot agree on one value through roles. The cost is one more read for each call meanwhile. Between the
return of room and the record, up to half a second, a position is still given without the jump, and keeps it.

The tests are `tests/store/test_until.py` and the last of `tests/service/node/test_outages.py`.

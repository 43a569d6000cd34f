# Real workers fell silent in a starved fault run

Kind: a fault of the rig. Status: fixed.

`test_promises_are_kept[real agents]` broke `resumes` in three runs of three of the whole suite. In one record, both workers stopped in the second in which one server took five campaigns over from another, with no fault under way.

Real agents reach the servers through a relay that records their messages, and it rewrites `routes` to name its own ports. When routes [began to go as changes](../changes-of-routes.md), it passed those on as they were.
So after any move of a partition or a breeder, agents knew it by an address that they could not reach. A new connection begins with whole routes, and most faults break one, which hid this. Only a move with no fault showed it, and starved servers make those.

We first blamed a long task that went round between starved workers. That was [a real bug](../stragglers-among-workers.md), but the run failed without it. We then suspected starved evaluators and the product's own changes of routes. Reading the relay took five minutes.

The relay now rewrites both kinds, and `tests/faults/test_relay.py` passes a real change through it. The fault run's limits, load and seed are as they were.

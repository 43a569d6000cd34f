# A few kills of a planner failed its campaign as "damaged"

Kind: a broken promise. Status: fixed.

Found by a model that recorded 0.8.0 under faults. After three to five kills of its planner in a minute, a campaign was `failed` at 1,059 of 200,000 evaluations: "its stored data is damaged". Nothing was.

Cause: under uvloop, a write to a dead child's socket raises `RuntimeError`, which is not among the machine's faults. The third such error counted as the campaign's own, and any campaign that fails so was called damaged. The simulation's breeders are not processes, so it never met this.

Fix: every write to a child goes through `Child.write`, which raises `ConnectionResetError`. That covers breeders, planners, the children of slow requests and workers' copies. A template that dies as it starts raises the same. An owner that keeps failing now gives its own reason, with no word of damage, also in notes that 0.8.0 stored.

The opposite mistake was there too. A step that reached its 300 s of processor time killed its breeder, which counted as the machine's fault, so the next breeder began the same step for ever. Such a step now fails the campaign with that cause, and `extend` resumes it. A step that is stuck in native code still ends its process, at twice the limit, and is still tried again without end.

Tests: `tests/service/core/test_dead_children.py`, and `test_an_owner_that_keeps_failing_ends_its_campaign_with_the_reason`.

# A search that carries on until it has settled

**The problem.** A campaign that ended `moving` told its user to search longer, and not by how much. Seven of ten runs of the main job said so.
Each try then took a person: read the verdict, guess a budget, extend, and wait again.

**The choice.** With `search.until: settled`, the commit that would have written `done` writes a larger budget in its place.

| Option | Why not, or why |
| --- | --- |
| The client polls, and calls `extend` | It stops when the laptop closes. Each client would need it, and the campaign would be `done` in between, which scripts take for the end. |
| The breeder keeps a budget of its own, in memory | A successor would not know it, and `no_waste` and `complete` are stated against the stored budget. |
| **The breeder's last commit raises the stored budget** | It is guarded like `done`, so it cannot land twice, or over a user's cancel or extension. A successor reads it like any other budget. |

**Limits.** A user's `extend` raises `max_minutes` and `max_core_hours` in proportion to the budget. If the search's own extension did too, no limit would ever end it.
So the control record counts the part that the search has added, and the limits follow only the rest.

**The step is half of what is spent.** This is reasoned, and not measured. The verdict asks whether the first half of the evaluations would have done, so a last find at n needs a budget of 2n.
Doubling overshoots that by up to 100%, and a half by up to 50%. Each step also pays for one more ending, with its re-checks and final scores, which argues against smaller ones.
No search settles before 10,000 evaluations, so the first step goes at least that far.

One real run of `examples/256.yaml` from a budget of 2,000 went to 10,000, 15,000, 22,500 and 33,750, where it had settled. That took 354 s on three busy cores, with 0.7.0's re-checks.

**It does not carry on** where more evaluations cannot settle it: after a stall, with wirings that no worker can score, or after a limit has cut the re-checks short.
Like a user's extension, it also needs room in the store.

**Why it is not the default.** `evaluations` is a promise about cost, and stored campaigns keep their meaning.

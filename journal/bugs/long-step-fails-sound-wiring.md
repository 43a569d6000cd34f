# One step of over 60 s gets a sound wiring saved as failed

Kind: wrong answer. Status: the wrong answer is fixed, and any step that ends can now get its score. That one of over 120 s needs an extension for it is open.

Found by the project's own journal. It happened once on a real cluster, in a canonical labelling.

Cause: The limit on an undivided step led to a saved `failed`. Once that was mended, the step was still tried three times under one limit, and again by each new breeder.
The work is deterministic, so every try stopped at the same place.

Fix: The task is [handed back](../handing-tasks-back.md) and goes to another worker. Each overrun adds the usual limit to the next try's: 60 s, and then 120 s.
After those two it is left out, named in the status, and not saved. The notes keep its overruns, so each new breeder gives it one try, 60 s longer than the last.
A server remembers the same of users' evaluations, until it restarts. A new quote from a campaign of an older simulator scores that campaign's `failed` results afresh.

Test: `tests/service/core/test_long_steps.py`, whose case of 2.1 limits is expected to fail. Also `tests/service/pool/test_limits.py`, `test_pool.py` and `tests/service/core/test_pieces.py`.
The earlier expected failure asked the pool to score a step of two limits at its first try. The limit now grows between tries, which the pool alone never sees, so that test gives it the overruns.

Why the rest is open: BLISS gives no sign of progress, and can also run without end. A campaign that meets such a wiring must end, so some finite step is always given up with it.

| Option | Why not |
| --- | --- |
| One try of 180 s, which repeats nothing | A hang that is one machine's fault would leave a sound wiring out. |
| Four times as long at each try | A wiring that hangs would hold its campaign for 21 minutes. |
| Twice as long at each extension | The tenth extension of a campaign with such a wiring would wait for over a day. |

Cost: A wiring that hangs holds its campaign for 180 s, where it was 75 s. It holds the first extension for 180 s too, and each later one for 60 s more.
Two workers that overrun now leave it out, where it took three. `tasks` and `search.left_out` gain `overruns`, and reports the setback `overrun`.

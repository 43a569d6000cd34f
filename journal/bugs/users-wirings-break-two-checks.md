# Users' wirings broke two checks, in one run of two

Kind: a broken promise, and a wrong checker. Status: fixed.

Both came in whole runs of the suite, on a wiring that a user and the campaign had each asked for. Neither lost or changed a score.

## `baselines`: a bound with a fine score was never screened

The race owes each family's front its re-checks, and a bound stays on that front until its screen takes its place. But it took any build with a fine score as finished.
So a leading bound that had got a fine score first was never screened, and went on hiding the builds behind it. Their re-checks were spared by a bound that its screen might not bear out.
In the record, a rail-optimized bound of 1,980 s at $25 billion had a user's fine score, and hid a screen of 2,000 s at $27 billion. A user is not needed: the race itself asks for a tight bound's fine score beside its screen, and a breeder that died between the two left the same log.

A property test of random logs then showed two more of the kind. The race kept a copy of each build's scores, by family, and that copy could go stale:

- A bound whose screen failed stayed on its family's front for good.
- A wiring whose bound and screen named different families stayed in the first, with its bound's scores.

Fix: the race keeps only each build's family, and reads its scores from the one table. A member of a family's front is owed until it has both a screen and a fine score, and a failed one is no member.

Test: `tests/search/test_recheck.py`. The old code fails the recorded case, and 30 of the 40 random logs.

The simulation had missed it, since none of its campaigns began with the textbook builds, and its users sent only cable lists. Its `--mixed` scenario now has both, with the fault harness's own checker as its judge. The old code breaks `baselines` on 4 of its first 40 seeds, and the new code on none of 500.

Cost: one screen for each such bound.

## `durable`: the checker did not see a proposal by name

A fine score was saved as a challenger, and the marked results listed it with `challenger` false. That is the documented listing once a user has proposed the wiring, and two had: one as `rail-optimized`, and one as a cable list.
The checker looked for a request that *expected* the wiring's key, which only a genome's request does. Our first guess, that the proposals were inherited, was wrong, but the checker would have missed those too.

Fix: the checker takes the key from the request's answer, and follows a quote's earlier campaigns. It is also stricter: only a request with a name or a cable list counts, where any evaluation did.
A proposal that was never answered in its campaign, and is no genome, was at first taken to be any wiring's, even if it had been refused. That excused every key in 58 of 75 campaigns.
Now a refused one excuses nothing, and a cable list's key is taken from any campaign that answered it. One that is still unknown stands for a single wiring, which must be in the campaign's later lists of proposals.

Test: `tests/faults/test_history.py`, and a planted lie, "a challenger is called a user's own". The record that failed now passes.

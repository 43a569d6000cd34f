# A breeder on a starved core does little but plan

Kind: stall, with a stale status. Status: fixed.

Found on an overloaded machine, and repeated by a check.

How it showed: near the end of a long search, about three re-checks were saved a second, and the progress stood still for 15 minutes.
To repeat it, `examples/256.yaml` ran to 10,000 evaluations, and signals left its breeder 4% of a core at the end.

| | Re-checks saved a second | Those left in the wave, by the status |
| --- | --- | --- |
| Before | 2.5 | 319 for 47 s |
| After | 11.8 | Lower in each line |

Each is one run, which lasted until the server took the often stopped breeder for stuck.

Cause: `OwnQuestion.anticipate` planned again 0.3 s after the last plan began. With a longer plan, each batch of results cost one, so the breeder never reached the end of its log, where it renews its progress.

Fix: a breeder has no clock, so the next step's time shows what a plan took. It then rests for twice that long. The evidence and the bookmark are also timed from their beginnings, but they wait until the log has been read.

Cost: a step that plans for over 0.1 s does so less often, so finalists may be chosen a little later.

Test: `tests/service/core/test_own_question.py`.

# `run` never starts its search under a very low limit on open files

Kind: hang. Status: fixed.

Found in testing. With a soft limit of 24 open files and a hard one of 20,000, `run` printed `queued: 0 of 12 screened` until it was stopped after 100 s, and gave no reason.
Only `service.log` said "Too many open files". With a soft limit of 28 the search began. A shell's usual limit is 256 or more.

Cause: [Workers](worker-runs-out-of-open-files.md) and a cluster's servers raised their soft limit, but the server that `run` starts did not. It could not fork a breeder, and tried again twice a second.

Fix: That server raises its soft limit too, and the same run now ends. With a hard limit under 64, `run` and `score` say so and start nothing.

Test: `tests/cli/test_run_open_files.py`.

Cost: A hard limit from 28 to 63, which a small run could live with, is refused.

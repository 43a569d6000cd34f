# `run` never starts its search under a very low soft limit on open files

Kind: hang. Status: open.

Found by the last tester. With a soft limit of 24 open files and a hard one of 20,000, `run` printed `queued: 0 of 12 screened` until it was stopped after 100 s, and gave no reason.
Only `service.log` says "Too many open files". With a soft limit of 28 the search began. A shell's usual limit is 256 or more.

Cause: [Workers](worker-runs-out-of-open-files.md) and a cluster's servers raise their soft limit, but the server that `run` starts does not. It cannot fork a breeder, and tries again twice a second.

No fix was tried. `service/embedded.py` should call `allow_more_open_files`, and `run` should report the error if the hard limit is too low as well.

Test: `tests/cli/test_run_open_files.py`, expected to fail. It checks the server's limit, and does not wait for the hang.

Until then, raise the limit with `ulimit -n`.

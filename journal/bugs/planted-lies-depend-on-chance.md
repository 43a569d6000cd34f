# The checker of clients' histories missed planted lies by chance

Kind: test. Status: fixed.

Found by a check whose run through an upgrade caught 56 of 58. That record was not kept, but another run missed two as well.

Cause: Each lie went into the first or last line that fitted, in a record of random load, where it might be no lie. The "stale" front was still its campaign's newest. A budget may be passed after a fault, and the upgrade is one.
Nine more lies had no line to go into, which crashed the run. Even with no fault, a starved run reused and archived nothing, and so lacked two.

Fix: After the load, `--lies` makes requests of every kind in a fixed order, and plants the lies in their own record. That has no faults, so it does not test what a fault excuses.

The same run showed a false alarm. One commit had saved a key in two campaigns, with different scores, and the checker took those for one result that the upgrade had changed. It now tells them apart.

Test: `tests/faults/test_real_processes.py` runs the load and the lies, and `tests/faults/test_history.py` has the false alarm.

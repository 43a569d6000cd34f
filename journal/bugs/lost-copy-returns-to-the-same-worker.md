# A lost copy of a proposer went back to the same worker, until the breeder gave up

Kind: broken promise. Status: fixed.

Found in tests of the core. Of two workers, one killed each copy that it was given, as a machine that is short of memory would. Nine copies in a row ran there, and the sound worker was never tried.
The breeder then ended, and its successor read the whole log. Two runs saved 7,965 and 9,096 wirings in 30 s, against the control's 14,697. Nothing was lost.

Cause: a copy went to the worker with the fewest for its size, and that was the one whose copy had just died.

Fix: for a minute after it has lost a copy, by death or by silence, a worker comes after the others. If all have lost one, the earliest loss goes first. In the test's case the breeder now lives on after one kill.

Tests: `tests/service/core/test_hosts.py`.

Cost: the other workers may hold more than their share of the copies.

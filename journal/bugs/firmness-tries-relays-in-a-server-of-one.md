# "How firm is it?" tries relaying where a server has one GPU

Kind: broken promise. Status: fixed.

Found in tests of the commands and pages. That case changes nothing, yet it was shown. With `nic_failover: server` it also took the place of the dead port's case, which does matter there.

Cause: the cases went by the field alone. Fix: they ask whether GPUs relay, as the rest of the report does. It costs nothing.

The test is in `tests/report/test_firmness.py`.

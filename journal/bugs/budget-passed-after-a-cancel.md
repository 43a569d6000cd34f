# A paused worker takes a resumed campaign past its budget

Kind: broken promise. Status: fixed.

Found in tests of clients' histories. A worker slept through a cancel and an extension, and 1,510 screens of 1,500
were saved.

Cause: A partition took any result while the campaign ran, and the new breeder knew nothing of the old leases.

Fix: The control record holds the version at which the campaign was resumed. A lease carries the version at which it was
given, and a partition answers `closed` to a result of an older one.

Test: `tests/service/core/test_setbacks.py`.

Cost: Work that was in flight at a cancel is done again, even if the extension comes at once. Two optional fields in the
worker protocol.

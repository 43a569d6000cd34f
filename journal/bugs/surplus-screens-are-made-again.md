# A screen that is dropped at a budget's end can be computed again with no fault

Kind: a broken promise. Status: open.

`no_waste` says that with no faults each key is computed once. A search leases up to 400 [surplus screens](../last-places.md) for its last places, and drops those that get none, so an extension may make them again. Each is saved once.
The simulation's check was made to strike such repeats, and the crashes of overtaken screens, before it counted.

Test: `test_the_promises_hold_with_no_excuse_for_dropped_screens`, in `tests/service/core/test_last_places.py`, runs the same twelve seeds with the check as it was. It is expected to fail.

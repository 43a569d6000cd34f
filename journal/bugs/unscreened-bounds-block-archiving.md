# Bounds that no worker could screen failed the audit, and so blocked archiving

Kind: broken promise. Status: fixed.

Found in testing, with a worker that was short of memory. In the simulation, such a new quote ends `done`, and its status names each of those bounds in `search.left_out`. We could not make one that does not end.

Cause: `audit` allowed no open bound in a campaign that is done, though the service may leave a wiring out if it says so. `archive` drops nothing unless its copy passes the audit.

Fix: a bound that the status names is counted in `open_bounds`, and is no problem. Any other still is.

Tests: `test_a_bound_that_no_worker_could_screen_passes_if_the_status_names_it` in `tests/cli/test_audit.py`, and `test_a_quote_whose_bounds_no_worker_can_screen_ends_and_names_them` in `tests/service/core/test_setbacks.py`.

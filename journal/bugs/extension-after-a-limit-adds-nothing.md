# `extend` searched nothing after a limit in core-hours or minutes

Kind: broken promise. Status: fixed.

Found in tests of workers. `max_core_hours` ended a search, and its re-checks then took more than the limit again. `extend` doubled the
budget, and seconds later the campaign was `done` with no new wiring.

Cause: The doubled limit was held against all time used, with the re-checks that ran after the search had stopped.

Fix: `SearchLimits` stops counting at the limit, and the notes keep that count. So an extension gets its whole share.

Test: `tests/service/core/test_search_limits.py`, for both limits.

Cost: None.

# A user's wiring that the search had screened gets no fine score

Kind: broken promise. Status: fixed.

Found in tests of workers. The campaign ended with the wiring marked as the user's, and no fine result.

Cause: The mark is beside the log, which is all that the breeder read.

Fix: Before it ends a campaign, the breeder reads those marks and re-checks their wirings. One that is marked during the
commit of `done` counts as scored after it.

Test: `tests/service/core/test_setbacks.py`.

Cost: One read at a campaign's end.

# `explain --stress` drops the scattered placements in which the job cannot run

Kind: wrong answer. Status: fixed.

Found in tests of advice. Of four draws one had no route, and the table gave a mean over "3 scattered placements".

Cause: That list alone was filtered before it was shown. Fix: It keeps them, and its row says "the job stops in 1", as the other rows do.

Test: `test_a_scattered_placement_with_no_route_is_counted` in `tests/report/test_explained_figures.py`.

Cost: `stress.scattered_s` in JSON may hold a null.

# The links' efficiency was fitted to tests that the links did not limit

Kind: wrong answer. Status: fixed.

An all-reduce at 700 GB/s over two GB200 racks gave `link_efficiency: 0.19`, and one at 155 GB/s over H800s gave 0.39, each with "0.0% unexplained".
Both are healthy figures. Every wiring was then scored with links a fraction as fast as they are.

Cause: NVLink limits those tests, so links had to be slowed severalfold before they explained a miss of a few per cent.
Likewise a bare `design: rail-optimized` meant the catalogue's fastest NIC, whichever the measured cluster had.

Fix: If links at 80% do not slow the simulated test, nothing is fitted, and a note says how to split the test so that the links limit it.
Such split tests are now read for servers of several hosts too. With several NICs a build must be named in full, and the notes name it.

Test: `test_links_are_fitted_only_to_a_test_that_they_limit` and the next, in `tests/calibration/test_fit.py`.

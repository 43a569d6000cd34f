# A test that beats every ring replaces a stated efficiency by 1

Kind: wrong answer. Status: fixed.

Found in tests of files and of clients. A test at 70 GB/s on 400G links, as SHARP may give, turned `link_efficiency: 0.8` into 1, and a step of 0.260 s into 0.210 s.

Cause: With no root, the search for one returns its nearer bound, and that was kept.

Fix: Nothing is fitted to such a test, and the note says so.

Test: `test_a_test_that_beats_every_ring_leaves_the_stated_efficiency` in `tests/calibration/test_as_measured.py`.

Cost: None.

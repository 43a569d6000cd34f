# A run that no overlap explains fits full overlap

Kind: wrong answer. Status: fixed.

Found in tests of fits and defaults. A second run of 2.8 s, where full overlap gives 3.28 s, fitted `ep_overlap: 1`. That replaced a stated 0, or spared the campaign from stating one. A mistyped batch is enough.

Cause: As [for links](tree-test-replaces-stated-efficiency.md), the search for a root returned its nearer bound, and that was kept.

Fix: Full overlap is fitted only if it leaves at most 10% unexplained, which is the model's usual error. Otherwise the stated value stays, or one is asked for. A run that is too slow still fits no overlap: the model errs on the fast side, and that is the least kind value.

Test: `test_a_run_far_faster_than_any_overlap_allows_fits_none` in `tests/calibration/test_as_measured.py`.

Cost: None.

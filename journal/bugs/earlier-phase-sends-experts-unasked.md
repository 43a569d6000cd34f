# An earlier phase sends experts' traffic over the fabric with unstated software

Kind: wrong answer. Status: fixed.

Found in tests of fits and defaults. A job of 1,024 GPUs with `ep: 64` keeps its groups within 16 racks of 72, but not within the 15 of its first phase. The campaign was accepted without `dispatcher` and `ep_overlap`. That phase's step on a fat tree was 0.342 s, against 0.459 s with `alltoall` and no overlap.

Cause: [The question](default-pick-needs-an-overlap.md) was asked of the final cluster alone.

Fix: It is asked of every phase, before and after a fit.

Test: the two tests of an earlier phase in `tests/campaign/test_software.py` and `tests/calibration/test_as_measured.py`.

Cost: Such a campaign must state two more fields.

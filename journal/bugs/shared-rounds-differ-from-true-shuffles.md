# The screen's short cuts for scattered jobs miss their tolerances

Kind: a wrong answer. Status: open.

Found by a model that read every check which had changed since 0.7.0. Two tests of `tests/simulate/screen/test_sums.py` were loosened when stages were allowed to drift apart.

- Shared rounds should give the mean step of true shuffles within 3%. With halving-doubling under ECMP on a Clos they give 0.750 s for 0.803 s, which is 6.6% too fast. The test had passed only because it patched the drift out. The other cases hold with it.
- A very wide all-to-all should have the pace of its narrower groups within 1%. It is 1.1 to 1.2% slower.

Both are errors of the screen alone. No cure has been tried.

Tests: the original cases are back, and those three are expected to fail.

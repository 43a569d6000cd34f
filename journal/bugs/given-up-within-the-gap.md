# A search gives a wiring up by a margin that is smaller than the gap between the stages

Kind: wrong answer. Status: fixed.

Found by the project's own journal. The margin was at most 2%, and 0.3% for a dear wiring, where the stages differ by up to 9%.

Cause: the margin was chosen for speed.

Fix: it is a third of what the fabric costs, however dear the wiring. On 88 front members of eleven campaigns, the fine stage's delay over the
screen's varied by at most 0.27 within a campaign. That is a measurement, and no proof: where [the stages disagree](stages-disagree-side-by-side.md)
by more, so does the gap. Under ECMP the bounds are still only checked.

Test: `tests/simulate/test_screening.py`.

Cost: `benchmarks.replay` went from 230 to 737 ms a result on team 10, and from 553 to 921 MB. Teams 04 and 09 rose by a tenth, but the first 400
results of a live search of team 09 went from 124 to 294 ms each.

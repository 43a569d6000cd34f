# A filter on a page hides the warning that a screened proposal is the better buy

Kind: wrong answer. Status: fixed.

Noted when [the recommendation](../one-recommendation.md) was mended, and confirmed by tests of the new advice. With any filter that left a
wiring out, a page dropped two of the terminal's sentences: that a proposal with only screen scores would be the pick, and that the pick is off the front.

Cause: The page picks again by itself, and knew nothing of screened proposals. Fix: It gets each of them with the wirings that rank ahead of it.

The tests are in `tests/report/test_report.py`. Cost: A page's data grows by a list of numbers for each such proposal.

# An offer that has run dry keeps its campaign from settling

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. One of two offers had no wiring within `limits.max_cost`. The verdict stayed `too_short`, so `until: settled` extended the campaign towards its maximum of a million, and a run that ended said "search longer".

Cause: The verdict was that of the least settled offer. A dry one gets no more of the budget, so it never reached 10,000 evaluations.

Fix: Dry offers are left out of the verdict, its range and its open families, and the status's message names each that stalled. If all are dry, those with any wirings are judged, and only they can make the campaign `stalled`. An offer with deferred wirings always counts.

Tests: the last two of `tests/search/test_offers.py`. Cost: a stalled offer that wins no longer stops "You can order this". The message stands among the pick's cautions.

# A search that had run dry hunted again for each bound that it screened

Kind: stall. Status: fixed.

Found when a new field of the campaign changed the simulation's invented scores. A campaign with 12 possible wirings then took 60,055 duplicates and 148 s of virtual time to end, where 20,000 should do.

Cause: Every saved screen counted as a new wiring, and so set the count of fruitless proposals to nought. But a search that runs dry first screens its open bounds, whose wirings it already has. Each wave of those began the hunt again.

Fix: Only a wiring's first result counts as new.

Test: `test_screening_a_saved_bound_does_not_begin_the_hunt_again` in `tests/search/test_stalled.py`.

Cost: None.

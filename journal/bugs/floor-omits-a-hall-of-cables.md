# The floor plan left out routes through a hall with no racks

Kind: a misleading page. Status: fixed.

Found by a model that used the pages of 0.8.0 in Chromium. Two halls that were joined through a third had no line between them.

Cause: Halls were drawn from their racks, and a route only if both its halls were drawn.

Fix: A hall that links cross is drawn even if it holds no rack.

Test: `test_the_floor_shows_a_hall_that_only_cables_cross`, in `tests/service/web/test_places.py`.

Cost: None.

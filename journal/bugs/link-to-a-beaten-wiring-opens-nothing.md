# A link to a beaten wiring opened nothing, and any link landed far above its wiring

Kind: a page that loses its place. Status: fixed.

Found by a model that used the pages of 0.8.0 in Chromium. The advice "Switch the scores back" went in a circle, since neither stage plotted the wiring.

Cause: The page could open only wirings that it plotted, and scrolled only after a click.

Fix: The page asks the service for the marks of wirings that it lacks, with its own scores or else the others. It says what beats such a wiring, and scrolls to it once. An unknown key is called that.

Test: `test_a_link_opens_a_beaten_wiring_and_goes_to_it`, in `tests/service/web/test_places.py`. The three tests after it cover the other cases.

Cost: Two small requests for such a link. One that finds a wiring reads the campaign's overview again.

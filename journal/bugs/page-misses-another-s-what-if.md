# An open page never showed a what-if that was made elsewhere

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. It kept saying that the firmness was not known.

Cause: That part was fetched only when the pick changed.

Fix: It is fetched with each poll of an ended campaign.

Test: `test_an_open_page_shows_a_what_if_that_is_made_elsewhere` in `tests/service/web/test_what_if_pages.py`.

Cost: One small read every 2 s for each such page.

# An open wiring closed when fine scores arrived

Kind: a page that loses its place. Status: fixed.

Found by a model that used the pages of 0.8.0 in Chromium. It happened to a wiring that had been opened and scrolled, with no click inside it.

Cause: Only a click or the focus within a design counted as using it.

Fix: A design that the user has chosen stays open through any refresh. Only their own change of the scores closes one that the other stage lacks.

Test: `test_a_wiring_that_is_only_read_stays_open_when_fine_scores_arrive`, in `tests/service/web/test_places.py`.

Cost: None.

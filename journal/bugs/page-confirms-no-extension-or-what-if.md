# An extension, and a what-if that a reload ended, left no sign on the page

Kind: a page that loses its place. Status: fixed.

Found by a model that used the pages of 0.8.0 in Chromium. The safest wiring also had no button to open it.

Cause: The form for an extension hides once the campaign runs, and the progress is far above it. A what-if's comparisons end with its request.

Fix: A note takes the form's place. The tab's history remembers an unfinished what-if, and the page offers to finish it. It does not resume by itself, since that would undo a teammate's `cancel`. The safest wiring has a button, unless only a capped copy has its parts.

Test: `test_an_extension_is_confirmed_where_it_was_asked_for` and `test_a_what_if_can_be_finished_after_a_reload_and_its_safest_wiring_opened`, in `tests/service/web/test_places.py`.

Cost: None.

# The proposal form took raw JSON under bare keys

Kind: a misleading page. Status: fixed.

Found by a model that used the pages of 0.8.0 in Chromium. `400, 400` was refused with no word about brackets.

Cause: Each field was the mapping's key and its value as JSON.

Fix: Each field has a title, and a list may be typed with its outer brackets or without.

Test: `test_a_mapping_s_lists_need_no_brackets`, in `tests/service/web/test_places.py`.

Cost: None.

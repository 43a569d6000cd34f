# The list said "running" while every worker was dead

Kind: a misleading page. Status: fixed.

Found by a model that used the pages of 0.8.0 in Chromium. The time left kept growing, and only the campaign's own page said why.

Cause: The list, on the page and in the terminal, left out the status's message. The forecast was withheld for a full store, but not for a lack of workers.

Fix: Both lists show the message, and a campaign that no worker serves has no time left.

Test: `test_the_list_says_that_no_worker_is_there`, in `tests/service/web/test_places.py`.

Cost: None.

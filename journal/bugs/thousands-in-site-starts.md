# `site_starts: [8,192]` was read as two sites

Kind: a wrong answer. Status: fixed.

A model that tested 0.9.0 left it as a lead. It gave sites at GPUs 8 and 192, and `[8.000]` gave one at GPU 8.

Cause: YAML parts a list at each comma, and the check on thousands skipped the entries of lists.

Fix: Both are refused, with the two ways to write them. A comma is doubted only if no space follows it and the joined number is one of the cluster's GPUs, and never in JSON.

Test: `test_thousands_in_a_list_of_sites_are_refused`, in `tests/campaign/test_two_readings.py`.

Cost: None.

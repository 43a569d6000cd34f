# Cancelling a long campaign read its whole log

Kind: a wait. Status: fixed.

Found by a run of 0.8.0 at the stated limits. At a million results `cancel` took 23 s, and the slowest status 33 s. The target is 2 s.

Cause: A server that is new to a campaign begins at its last checkpoint. But one that had ever read it went on from where it had stopped. The server that takes a submission read its status, and so held a view of the empty log.
A client stays with one server, and its statuses are relayed to the campaign's home, so that view never moved. `cancel` is not relayed, and ends with a status. A mirror that stands in for a late home did the same.

With invented scores, such a view took 10 s to read 920,000 results. Real ones take over half as long again. The logs of that run were not kept, so this is the one cause that we found, and is not proved to be the only one.

Fix: A view that the breeder's notes show to be 75,000 results behind goes on from the newest checkpoint. The status that answers a `cancel` or an `extend` is asked of the home, and a submission opens no view.
At 960,000 results `cancel` then took 0.05 s, in one run.

Tests: `test_a_server_that_last_read_a_log_long_ago_goes_on_from_its_checkpoint` in `tests/service/core/test_milestones.py`, and `test_a_change_is_answered_with_the_status_at_the_campaigns_home` in `tests/service/api/test_failures.py`. The simulation's views now skip from ten results behind.

Cost: The notes' counts are decoded once more for each page.

# Archiving in a full store drops a member that a later order had brought back

Kind: a wrong answer. Status: fixed.

Found by the service's simulation, once [a change to when orders run](../race-orders.md) had moved its seeds. The archived fine front lacked a member, and listed a wiring that this one beats.

Cause: A full store takes no new summary, so archiving keeps the old one and the users' results that are newer. One of those was an order that cost more than its price. The wiring that it let through had been beaten when the summary was written, and went with the log.

Fix: If an order that overrules a price is newer than the summary, archiving first checks that every member and contender would outlive the log. If not, it answers that the campaign needs a little room, as it does for one with no summary.

Test: `test_a_full_store_keeps_a_log_from_which_later_orders_have_brought_results_back` in `tests/service/core/test_contenders.py`.

Cost: Such a campaign can be archived only once another has been archived or deleted, or disk space is free. Its copy can still be downloaded, and `delete` still works.

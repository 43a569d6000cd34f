# Archiving in a full store drops a member that a later order had brought back

Kind: a wrong answer. Status: fixed.

Found by the service's simulation, once [a change to when orders run](../race-orders.md) had moved its seeds. The archived fine front lacked a member, and listed a wiring that this one beats.

Cause: A full store takes no new summary, so archiving keeps the old one and the users' results that are newer. One of those was an order that cost more than its price. The wiring that it let through had been beaten when the summary was written, and went with the log.

Fix: If the summary's fronts and contenders are not as of the last order that overrules a price, archiving first checks that every member and contender would outlive the log. If not, it answers that the campaign needs a little room, as it does for one with no summary.

The first fix asked only whether that order was newer than the summary. A second model read it, and found that a summary also takes in an order that comes while it is being written, after its fronts have been worked out. Archiving then still changed the contenders.
That model also replayed the simulation's seed 4 on the code that had failed, with only the first fix added. The same archiving was then refused, so the fix removed the failure, and had not just moved the seed.

Tests: `test_a_full_store_keeps_a_log_from_which_later_orders_have_brought_results_back` and the next, in `tests/service/core/test_contenders.py`.

Cost: Such a campaign can be archived only once another has been archived or deleted, or disk space is free. Its copy can still be downloaded, and `delete` still works.

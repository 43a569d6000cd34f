# The Python client billed a capped what-if's safest wiring over the cap

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. The result had an order of 224,600, and its bill 227,600.

Cause: The client remembered which results `pick` had got from a copy, and looked up all others by key in the campaign.

Fix: That memory is gone. The client looks for the very result, by its position, in the campaign and then in its copies. A result that is in neither gets a note if its totals differ.

Test: The tests of an archive and of a diff in `tests/service/web/test_families.py`.

Cost: One more request for each such call, and a few for a capped result.

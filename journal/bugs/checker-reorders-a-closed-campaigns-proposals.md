# The checker of histories wanted a closed campaign to reorder its proposals

Kind: wrong test. Status: fixed.

Found in tests of picks, in one history without faults. A cable list, already a proposal, was sent again at 66.1 s for a final score. The campaign was closed at about 70 s, and the request got 200 at 71.3 s.
Its proposal kept its place, so `proposals` was called broken.

Cause: A closed campaign answers for a proposal that it has, and writes nothing, since the download may already have the order. The checker knew that only of a full store, and the API's manual did not say it.
Refusing the request would also refuse the retry of one that had succeeded.

Fix: A repeat need not become the newest if a closing may have held while it ran. It must before the closing was sent, if that found the campaign running, and once the campaign has been seen to run again or to be archived.
A name still comes no later than its first request allows, and none may be missing. That history now keeps every promise.

Test: `test_a_closing_excuses_only_a_repeated_name_that_may_have_met_it` in `tests/faults/test_history.py`, and for the service `test_a_name_that_is_repeated_while_closed_keeps_its_place` in `tests/service/api/test_proposals_while_archiving.py`.

Cost: none.

# A list that was scored is refused after an upgrade

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. Its wiring was saved under another design, and scoring it again asked for
an old worker.

The cause: only a worker could say a design's key.

The fix: if the campaign can get no more results, the server works out the key and looks it up. The cost: the answer
comes after the short wait for an old worker.

The test is `test_a_list_of_a_wiring_that_it_has_saved_gets_that_result` in `tests/fixtures/test_old_campaigns.py`.

# A campaign that was deleted during an upload was said to be archived

Kind: wrong error. Status: fixed.

Found in tests of the core, in a recorded history. The upload of a long cable list got 409, "only its fronts are kept here", in place of 404.

Cause: A missing control record was taken for an archiving in a full store, and the header came from memory.

Fix: The header is read from the store before that is said.

Test: `test_a_campaign_that_is_deleted_during_an_upload_is_not_called_archived` in `tests/service/core/test_closing.py`.

Cost: None.

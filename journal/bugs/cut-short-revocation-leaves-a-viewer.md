# A revocation that was cut short could leave a viewer's token

Kind: security. Status: fixed.

A model that tested 0.9.0 left it as a lead. A viewer that was made between the first sweep and the deletion of its team's token lasted if the server died before the second sweep. The team's token had left the list, so nobody had a reason to repeat the request.

Cause: Only the sweeps tied a viewer to its maker.

Fix: A token whose maker is gone allows nothing and is not listed. The sweeps stay, to free the records and for the tokens of 0.8.0.

Test: `test_a_revocation_that_is_cut_short_leaves_no_viewer_of_that_moment`, in `tests/service/api/test_revoking.py`.

Cost: One more read of the store for each request of a viewer that a team has made.

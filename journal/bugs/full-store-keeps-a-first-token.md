# A first token cannot be revoked in a full store

Kind: security. Status: fixed.

A lead from testing. Once all writes had stopped, revoking the first admin's or workers' token got 507. A leaked admin's token could meanwhile still delete campaigns.

Cause: The first tokens are in the nodes' folders, and were revoked by putting a flag. A full store takes only deletions.

Fix: As it starts, a server gives each first token two keys in one commit, `.enrolled` and `.valid`. The first is never deleted, so no restart or late commit can bring the second back.
Revoking deletes the second. If the store takes it, it also puts the flag, by which requests from before the enrolment are guarded.

Making them ordinary tokens was weighed. But a changed bit could then shut out the only admin, and requests under way at that moment would have been refused as revoked.

Test: `test_a_first_token_is_revoked_in_a_store_that_takes_only_deletions` in `tests/service/api/test_revoking.py`.

Cost: Four small keys. A store that was full at its upgrade gets them only once it has room. A `run` folder gets none, as its tokens end with its process.

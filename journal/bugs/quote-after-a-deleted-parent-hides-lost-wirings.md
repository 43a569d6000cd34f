# A new quote listed a vendor's wiring that it never scored, and did not say so

Kind: broken promise. Status: fixed.

Found in tests of operators' tools. B was from A, and stopped before it had taken anything over. A was deleted. C, from B, listed A's named wiring and made its pick without it.

Cause: The names outlast a deleted campaign, but its designs do not, and nothing compared the two. Where scores are reused, the names of a campaign with no results never reached the breeder either.

Fix: A submission names those that have no seed, and `Feed` hands over the names of every earlier campaign.

Test: `test_a_quote_names_the_wirings_that_went_with_a_deleted_campaign` in `tests/service/core/test_own_in_a_new_quote.py`. Cost: one more read of the names.

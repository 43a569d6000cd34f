# A closed campaign confirmed a proposal that it did not list

Kind: loss. Status: fixed.

Found by reading, while [a checker's false alarm](checker-reorders-a-closed-campaigns-proposals.md) was looked into. A saved cable list that was sent without a name got 200 from a closed campaign, but was not among its proposals or in its archive's.
A known name likewise got 200 at another stage, whose result was not marked as the user's.

Cause: Only a new name or check counted as new. An empty name and a mark did not.

Fix: A closed campaign gives the saved score only if it lists the wiring under that very name, and marks that stage's result. Otherwise it answers 409, as for a new name.
A full store is unchanged.

Test: `test_a_closed_campaign_confirms_no_proposal_that_it_does_not_list` in `tests/service/api/test_proposals_while_archiving.py`.

Cost: Those requests are refused until the campaign is archived or reopened. A repeated one reads the marks, and the proposals once more, only while it is closed. That was not timed.

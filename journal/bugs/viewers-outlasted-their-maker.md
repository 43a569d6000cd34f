# Viewers' tokens outlasted the team's token that made them

Kind: security. Status: fixed.

The API's page admitted it. A thief with a team's token could make 100 viewers' tokens, and go on reading the team's quotes after the first was revoked.

**Cause.** A token's record did not say who made it.

**Fix.** It names the team's token with which it ends. Revoking deletes those, then the token, and then any that were made meanwhile. No more can be made after that, since each commit is guarded by its caller's token. A repeat of an interrupted request finishes the work.
Earlier releases' viewers name no maker, so they end with any of their team's tokens that is as old.

| Rejected | Why |
| --- | --- |
| One transaction, guarded against new tokens | A thief who keeps making tokens could put the revocation off for ever. |
| Looking the maker up with each request | Every viewer's request would take two reads in turn. |
| The same for an admin's token | An admin's token is rotated by making the next with it. Revoking the first would end that one, and every team's. After a leak, `token list` shows what to revoke. |

**Tests.** `test_a_team_s_token_takes_its_viewers_with_it_even_one_made_meanwhile` and the next in `tests/service/api/test_revoking.py`, and each seed of the simulation.

**Cost.** Two more reads for each revocation. A team that rotates its token must make its viewers' again.

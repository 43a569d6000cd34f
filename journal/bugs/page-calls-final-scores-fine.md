# A page showed a finalist's final scores under the heading "Fine scores"

Kind: misleading page. Status: fixed.

Found by reading, and confirmed by a check of picks: with only the contenders at hand, 4 of 15 real campaigns had one or two such wirings in the plot and the table.
On the service, an archived campaign of 256 GPUs had one.

Cause: While a campaign runs, and once it is archived, the service has only the contenders' fine scores at hand. A finalist that another wiring beats by fine scores may still win by its final ones, so the page must have it, and took those.

Fix: The heading names those wirings, and their rows say "by final scores". Leaving them out would hide a possible pick, and campaigns that are already archived no longer have the fine scores.

Test: `test_a_page_says_which_wirings_it_shows_by_their_final_scores` in `tests/report/test_question.py`.

Cost: none.

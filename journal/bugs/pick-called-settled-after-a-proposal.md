# A finished campaign's pick is called settled after a later proposal

Kind: wrong answer. Status: fixed.

Found in testing, on a cluster at 256 GPUs. After `score --stage fine` of a close rival, `GET …/question` said that the pick lacked a final score.
`wait`, `report` and the page showed it with no warning, and the page never had it settled. `bill()` gave the provisional pick's bill without a word.

Cause: a view that had not worked out the standing took `done` to vouch for the campaign's own question. It vouches only for the results and proposals that the campaign ended on.

The fix: once a campaign has grown, the commands work the standing out, and the page asks the service. `bill()` settles as `export` does.
A page also asks again whenever anything has been saved. It used to do so only for a new proposal, and so kept its answer when a list's counts were checked, or another's question found a better wiring.

Left as it was: the service cannot work out an archived campaign's standing. If that one had grown, its pick is provisional there, and the archive's file tells.
That was [mended later](archived-campaign-stays-provisional.md).

Tests: `test_a_later_proposal_leaves_the_pick_provisional_until_it_is_weighed` in `tests/cli/test_questions.py`, and the page's in `tests/service/web/test_picks.py`.

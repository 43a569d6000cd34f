# `--stage final` picks among other questions' finalists, with no warning

Kind: wrong answer. Status: fixed.

Found in testing. `shortlist` and `export recommended` with `--stage final` and a filter scored nothing, and recommended the best of the nine finalists that the campaign happened to have.
The stage that sounds most precise thus gave the least sound pick. `score --stage final` said that nothing beat a proposal, going by those nine alone.
On a cluster that proposal then had no fine result, so no plot or verdict showed it.

Cause: `final` was treated as one more stage with a front of its own. Its results are a sample that was chosen for some questions.

The fix: a pick at `--stage final` is the settled pick. A new final evaluation brings a fine one, by which the proposal is judged.

Tests: `test_the_final_stage_gives_the_settled_pick` and `test_a_later_proposal_leaves_the_pick_provisional_until_it_is_weighed` in `tests/cli/test_questions.py`.

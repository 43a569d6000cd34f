# The way to spend more can be missing, or not the best

Kind: misleading report. Status: fixed.

Found in tests of picks, in 4 of 515 questions on invented scores that claim no error. On other seeds it was 18 of 1,265: the row was missing in 7, and in 11 it trained for more than another wiring, by 15% in the worst of the 8 that were looked at.
It has not been seen on real scores. A row that is shown does buy more than the pick, and the pick is not affected.

Cause: Fine scores choose which wiring gets a final score for that row, and final scores fill it. If that wiring then buys nothing over the pick, the next is not scored. Nor is one that buys more only by its final step.

Tried: Passing over each finalist that buys nothing by its final scores, and letting it stand in for none, as [for other roles](broken-finalist-keeps-its-role.md). That left 11 of the 18, and took 5,457 final scores in place of 5,454.
But those other roles are lost by the wiring's own scores, and this one also by the pick's. Where the pick's final step is 3% shorter than its fine one, and dearer wirings gain up to 2.6%, each of them is scored in a round of its own:

| Dearer wirings | Final scores and rounds now | With replacement |
| --- | --- | --- |
| 30 | 6 in 1 | 30 in 25 |
| 300 | 6 in 1 | 200 in 195, and the request ends unsettled |

So it was not kept.

Fix: Each dearer wiring's [likely final scores](../race.md) are held against the pick's final ones, and the best that would buy more gets a final score, unless the row's finalist matches it. One more goes with it for each finalist that has failed to fill the row. With 300 dearer wirings that case takes at most 4 rounds, and 60 that buy nothing take at most 9.

Test: `test_the_way_to_spend_more_is_replaced_if_it_buys_nothing_by_final_scores` and `test_the_way_to_spend_more_takes_few_rounds` in `tests/report/test_question.py`.

Cost: A round of final scores, where the row's first candidate fails.

# A resumed or slightly extended search says `too_short`, though it had tried all that it owed

Kind: wrong answer, on the safe side. Status: fixed.

Found in [whole runs](../whole-budgets.md). `6k-deep-pipeline` was extended from 100,000 evaluations by one. It then said `too_short`, with 51 open families. Three unbroken runs had none open.

Cause: which listed wirings and neighbours were done was only in the breeder's memory. A successor owed them all again, and had no budget left to go through them. The log cannot tell it, since refused and repeated wirings are not saved.
The same held for a lost copy of the proposer. The front and the pick were not harmed.

Fix: the breeder's notes keep a `Tried` for each offer, once its list is done. It has the centres whose neighbours are done, the count of those, and the copies that have paid their share of the 5,000. A successor or a new copy goes on from it.
Most of the work was in keeping that from making a false `settled`:

- A proposal counts only once it has ended, and a put-off one only once its line is stored. What was in flight at a crash, or in stock at the budget's end, is owed again.
- A new copy skips what its predecessor has in flight, so its record is not taken until those have ended.
- A successor rebuilds the earlier fronts from the log. If the front has moved since the 5,000 were paid, they are owed again.
- Only finished centres add to the count, or each successor would count an open centre's refused neighbours again.

Not built:

- Saving only "nothing was owed", and taking that day's front as covered. A member that a centre barely matches would then stand for others, at twice the tolerances.
- Going through the list again past the budget. A wiring that turned out to be new would be saved.

What is left: a search that had not finished its list starts it again, and skips what is saved. So does one from an older release.
A copy does not wait for an owed wiring that another copy happens to have bred, so a crash just then can lose that one try.
By the code, a new copy is told all screens before its bounds, so it cannot rebuild the earlier fronts. If the front first moved in the seconds after the last notes, and a successor divides before it has looked, the 5,000 may not be owed again. That was not reproduced.

A check held the list of a 64-GPU campaign against its saved keys. Of 988, an unbroken run saved 744. So did runs with killed breeders, killed copies, nine small extensions, or a restore. The neighbours were not checked in that way.

Through `run`, with two copies, `examples/256.yaml` was extended from 70,000 evaluations by one. Before the fix it said `too_short`, with 24 open families. With it, it said `settled`.
It had said `too_short` at 70,000, with two open, since each copy asks for 99% of its own niches. A lone successor asks that of the whole front, as the manual says: centres matched 614 of its 617 members, and 277 of the 279 near the fastest.

Test: `tests/service/core/test_tried.py`, and `test_a_successor_knows_that_the_search_had_settled` in `tests/search/test_coverage.py`. Taking out any one of the first three guards fails a test. The fourth has none.

Cost: the notes gain a field, of at most 8 KB an offer. When it changes, they wait for the put-off wirings' commit.

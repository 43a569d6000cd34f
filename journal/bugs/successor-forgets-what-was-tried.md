# A resumed or slightly extended search says `too_short`, though it had tried all that it owed

Kind: wrong answer, on the safe side. Status: open.

Found by a developer in [whole runs](../whole-budgets.md). `6k-deep-pipeline` was extended from 100,000 evaluations by one. It then said `too_short`, with 51 open families. Three unbroken runs had none open.

Cause: which listed wirings and neighbours are done is only in the breeder's memory. A successor owes them all again, and has no budget left to go through them. The log cannot tell it, since refused and repeated wirings are not saved.
By the code, any change of breeder late in a search does the same. The front and the pick are not harmed.

No fix was tried. Left to try: saving the count of owed wirings with the breeder's put-off wirings, for each copy of the proposer.

Test: `test_a_successor_knows_that_the_search_had_settled` in `tests/search/test_coverage.py` is expected to fail.

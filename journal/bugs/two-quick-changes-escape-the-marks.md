# Two changes of members within 0.1 s escape the marks

Kind: loss. Status: fixed.

Reasoned when [the marks were designed](../marking-before-acknowledging.md), and shown only with stand-ins for the members. After a promotion and a removal, two of the old voters' marks covered a write, though they were no majority of the new ones. A rollback of that moment, beside a dead holder, would lose it.

Cause: A mark named the voters by a list up to 0.1 s old, and majorities meet only across one change.

Fix: Each move lists the voters after it has read the member's progress. A poll still vouches by a list up to 0.1 s old. It acknowledges nothing.

Cost: One more call to the member at each move. In `experiments.whose_marks.compare`, five nodes nearly filled four cores of a shared machine. In three trials each, the median commit took 56 to 63 ms,
against 32 to 36 ms for 0.6.0, and the supervisors 0.97 of a core against 0.86. That compares the two whole trees, and it was not timed on idle cores.

Test: `test_marks_count_by_the_voters_after_two_quick_changes` in `tests/service/node/test_marks.py`.

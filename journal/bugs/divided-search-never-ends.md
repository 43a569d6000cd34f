# A search with copies could finish its work and never become `done`

Kind: hang. Status: fixed.

Found by the simulation with copies, on 2 of 34 new seeds (70005 and 70051), before any release had copies.

Cause: a campaign ends only in a step that follows a read of its log, and only if no copy is being asked for its standing. The step that took the last reply found the search ended, and weighed it for the notes.
That asked every copy again. If their replies came in turn, one was always awaited: a livelock, of 4,400 orders in two minutes. Otherwise it only delayed the end.

Fix: a copy is asked only if it has had news since its last standing.

Seed 21 broke in the same way. Reading on from it showed a second way in: the keep-alive order, sent every 5 s, also counted as awaited and voided the copy's standing.
Copies that took seconds to answer could so hold off the end, whether the budget was spent or the space exhausted. No seed showed this. A keep-alive now does neither.

Test: `tests/service/core/test_copies.py`. All three seeds pass, unchanged.

Cost: none.

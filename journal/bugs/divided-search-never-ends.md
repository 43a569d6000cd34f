# A search with copies could finish its work and never become `done`

Kind: hang. Status: fixed.

Found by the simulation with copies, on 2 of 34 new seeds (70005 and 70051), before any release had copies.

Cause: a campaign ends only in a step that follows a read of its log, and only if no copy is being asked for its standing. The step that took the last reply found the search ended, and weighed it for the notes.
That asked every copy again. If their replies came in turn, one was always awaited: a livelock, of 4,400 orders in two minutes. Otherwise it only delayed the end.

Fix: a copy is asked only if it has had news since its last standing.

Test: `tests/service/core/test_copies.py`. Both seeds pass, unchanged.

Cost: none.

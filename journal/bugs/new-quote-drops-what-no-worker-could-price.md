# A new quote drops results that no worker could price again, and says that they no longer fit

Kind: wrong answer. Status: fixed.

Found in tests of the new workers, in the code and in the simulation. On real processes, repricing needed too little memory to
be made to fail. In the simulation the quote was `done` without the earlier results, had no message, and an extension did not get them.

Cause: Only tasks of the search were listed as [left out](../handing-tasks-back.md).

Fix: Such results are listed too, and a new breeder scores them afresh, at no cost to the budget. The list goes by key where there is
one, so a wiring leaves it when it is saved under any design. And a task that once lacked memory goes on to further workers even
if its last try ended in a crash.

Test: `tests/service/core/test_setbacks.py`.

Cost: None.

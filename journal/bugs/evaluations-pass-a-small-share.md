# A team's evaluations take a whole evaluator where its share is a part of one

Kind: broken promise. Status: fixed.

Found in tests of the new workers. With five teams on a worker of one evaluator, one team's evaluations had about 30% of the time, and
each other team 16%. The simulation then showed the reverse too: evaluations on an idle machine were a debt, which later stopped the
team's own search.

Cause: The share was rounded up to whole evaluators, and no evaluation ever counted as spare time.

Fix: On a busy machine the share is rounded down while the team is over a second ahead. An evaluation that begins on an idle
evaluator is spare time, as a search's task is.

What failed: At first the team got 4%, since each evaluation was charged as it was queued. It is charged as it begins.

Test: `tests/service/core/test_setbacks.py`.

Cost: On a small, busy worker, an evaluation that follows others of its team may wait for its turn.

# An evaluator that is killed again and again hangs the campaign

Kind: hang. Status: fixed.

Found in tests of workers. After 382 kills on one worker nothing had been saved for 75 s, beside an idle sound one.

Cause: A kill from outside was not counted, and the task started again on the same machine under a lease that was
renewed for ever.

Fix: After three kills the task is [handed back](../handing-tasks-back.md).

Test: `tests/service/core/test_setbacks.py`.

Cost: None measured.

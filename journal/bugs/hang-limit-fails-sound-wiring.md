# A stalled disk gets a sound wiring saved as failed

Kind: wrong answer. Status: fixed.

Found in tests of workers. Reads of kernels slept on one worker, and after 45 s the wiring was `failed` for good.

Cause: Any sleep counted as the task's own deadlock, and all three tries were on one machine.

Fix: The task is [handed back](../handing-tasks-back.md) and goes to another worker.

Test: `tests/service/core/test_setbacks.py`.

Cost: None measured.

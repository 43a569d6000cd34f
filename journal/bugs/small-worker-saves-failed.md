# A worker with too little memory gets sound wirings saved as failed

Kind: wrong answer. Status: fixed.

Found in tests of workers. 5 of 19 results were `failed` beside a worker that could score them.

Cause: All three tries were on one machine.

Fix: The task is [handed back](../handing-tasks-back.md) and goes to another worker. For memory, every worker is tried,
up to 32.

Test: `tests/service/core/test_setbacks.py`.

Cost: None measured.

# A thread that could not start for lack of memory counted as a crash

Kind: other. Status: fixed.

Found in tests of the core, by reading. Three small workers could thus leave a wiring out beside a large one, as only a lack of memory sends a task on to further workers.

Cause: Python raises `RuntimeError` there, and not `MemoryError`.

Fix: the evaluator reports that error as a lack of memory.

Test: `test_a_task_that_breaks_its_evaluator_is_blamed_and_the_pool_goes_on` in `tests/service/pool/test_pool.py`.

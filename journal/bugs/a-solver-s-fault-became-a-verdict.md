# A solver's lack of memory, or its bug, made a wiring unbuildable

Kind: a wrong answer. Status: fixed.

A model acting as a tester of 0.8.0 gave a worker 400 MB and scored a seven-port wiring of 2,048 GPUs. It was refused for "too few cages for the modules that fit it", though the quote has no modules. Under such limits three orders also came out dearer, and the first one saved stands. A model that read the code saw that an order which failed its own check was saved as failed, which bars the wiring for good.

Cause: HiGHS catches its own failed allocations and errors, and returns a status. `Programme` took every status but "optimal" for "infeasible". `order_result` caught `FaultyOrder` together with `Unbuildable`.

Fix: Only "infeasible" means that there is no answer. A lack of memory raises `MemoryError`, and any other status raises `SolverFault`, as does an order that fails its check. A worker hands such a task back, and nothing is saved.

The stricter rule at once showed a second fault, on a healthy machine. After a change of bounds, HiGHS can end with "unknown" from the basis of the branch before. That branch had been dropped in silence. It is now solved again from nothing.

A search that spends its counted work and finds no order [is now such a fault too](a-search-that-gave-up-barred-a-wiring.md).

Tests: `tests/fabric/test_solver_faults.py`. Cost: none.

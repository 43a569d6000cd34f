# Once orders were saved, a front listed beaten wirings and left out unbeaten ones

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0, on a quote of seven parts for 128 GPUs. `front` listed `c11a3876` at 473,680, 9.06 ms and -0.5, beside `38598e4c` at 400,640, 6.24 ms and 0.73. Two of four rows were beaten, and three of the five unbeaten wirings were missing.

Cause: The members were chosen by their prices, which are only floors, and were priced again afterwards. Nothing dropped a member or brought one back. Only finalists were ordered, so most of a finished front was floors.

Fix: A front is now drawn from all of a stage's results, at the figures of the prefix's orders. Every re-checked floor is ordered, and so is the screen's front, until it stands still. Bounds that a floor had pruned are opened again. [The design](../one-cost-a-wiring.md) has the options and what this costs.
An order can bring an earlier result back, so an answer to `after` is whole once one has overruled a price. Clients of 0.8.0 already take that.

Tests: `tests/cli/test_payable_fronts.py`, `tests/search/test_floors.py`, `tests/fixtures/test_old_floors.py`, and `exact_fronts` in the simulation and in both fault checkers.

# Co-packaged optics failed more often than identical pluggable ones

Kind: wrong answer. Status: fixed.

Found by comparing two bids that differed only in `built_in`. One counted 256 transceivers and the other 64, so the pluggable bid lost less time to failures.

Cause: a built-in optic was counted once for each end of a link, and a module once for each cage.

Fix: [the price](../orders-by-a-solver.md) counts both by their cages in use.

Test: `test_built_in_optics_count_once_for_each_cage_as_pluggable_ones_do` in `tests/fabric/test_solver.py`.

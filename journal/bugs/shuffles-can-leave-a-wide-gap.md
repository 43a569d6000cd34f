# With full switches or shuffles, an order can be far above its price, or be missing

Kind: wrong answer. Status: open.

Found by `python -m validation.quotes.solver`, and by ordering many wirings of one quote. The order always states its gap, and a wiring with no order is never picked. But the front shows such a wiring at too low a price until it is ordered, and a cheaper order may exist.

| Case | Gap |
| --- | --- |
| Rich seed 600190 | 20% |
| Rich seeds 901326, 900020 and 600035 | 8 to 9% |
| Rich seed 800027 | 4.8% |
| Rich seeds 901212 and 901754, and two of 300 wirings of `benchmarks/16k-parts.yaml` | No order |

Cause: In shares, switches lend each other cages, and a shuffle's legs are only counted. The exact programme is too large to raise these floors. Bundles are found greedily, so where they leave connectors half used and no cage is free, a larger switch must do, or nothing does.
[The journal](../orders-that-keep-their-floor.md) has what was mended, and what might be tried.

Test: `test_an_order_of_full_switches_is_near_its_floor` in `tests/fabric/test_solver.py`, which is expected to fail.

# With shuffles in full switches, an order can be far above its price, or be missing

Kind: wrong answer. Status: open.

Found by `python -m validation.quotes.solver`, and by ordering every wiring of a search. The order always states its gap, and a wiring with no order is never picked. But the front shows such a wiring at too low a price, and a cheaper order may exist.

| Case | Gap |
| --- | --- |
| Rich seed 600077 | 6% |
| Rich seed 600190 | 20% |
| Rich seed 600035, a dragonfly in two phases | 79%, though it costs 5% less than 0.7.0's order |
| One of 569 wirings of `benchmarks/16k-parts.yaml` | No order |

Cause: [the programme](../orders-by-a-solver.md) counts a shuffle's legs, and knows only for hosts whether links meet. Bundles are then found greedily. Where they leave connectors half used and no cage is free, a larger switch or splitters must do.
It is not known for these cases how much of the gap is in the floor, and how much in the order.

To try: state bundles themselves as the exact programme's variables, and bound a pooled switch's shuffles by the peers that it shares with any other.

Test: `test_an_order_with_shuffles_is_near_its_floor` in `tests/fabric/test_solver.py`, which is expected to fail.

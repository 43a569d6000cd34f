# With full switches or shuffles, an order can be far above its price

Kind: wrong answer. Status: open.

Found by `python -m validation.quotes.solver`, and by ordering many wirings of one quote. The order always states its gap, and a wiring with no order [has a proof or no verdict](a-search-that-gave-up-barred-a-wiring.md). But the front shows such a wiring at too low a price until it is ordered, and a cheaper order may exist.

| Case | Order over its price | Over its proved floor |
| --- | --- | --- |
| Rich seed 931253 | 20% | The same |
| Rich seed 931914 | 2.9%, and 16% in 0.8.0 | 2.5% |
| Rich seeds 901326, 900020 and 600035 | 8 to 9% | The same |
| Rich seed 901754 | 6.2% | 5.5% |
| One of 200 searched wirings of `benchmarks/16k-parts.yaml`: the genome below | 5.0% | The same |
| Three of 543 in a later run of that campaign | 3.3 to 11% | The same |

That genome has the tiers `Attached(200, 87)`, `Attached(200, 88)`, `Upper(0, 400, 19, 30)` and `Upper(1, 400, 19, 30)`. Its leaves would fill all 32 cages of the cheaper switch.

Cause: In shares, switches lend each other cages, and a shuffle's legs are only counted. The exact programme is too large to raise these floors. Bundles are found greedily, so where they leave connectors half used and no cage is free, a larger switch must do, or nothing does.
[One entry](../orders-that-keep-their-floor.md) of the journal and [another](../counting-each-switch-s-cages.md) have what was mended, and what might be tried.

[Two more starts](some-orders-are-dearer-than-0-7-0-s.md) halved the gap of 931914. They changed nothing for 931253 (19.5%), 901326 (8.6%), 900020 (8.5%), 600035 (7.7%) or 901754 (6.2%). Splitters for odd links took 931914 further, and changed none of those five. Seed 930319 is proved to have no order. [Plain quotes' worst orders](mending-passed-a-lack-to-and-fro.md) had another cause, which is fixed. Hill-climbing on bundles has still not been tried.

A small case: ZCube on 1,024 GPUs puts 991 links of one length in 252 shuffles, where 248 could hold them.

Tests: `test_an_order_of_full_switches_is_near_its_price` in `tests/fabric/test_solver.py`, and a case of `test_the_links_of_each_length_take_the_fewest_shuffles` in `test_tender.py`. Both are expected to fail.

# A few bills of hard quotes are not the cheapest

Kind: wrong answer. Status: open.

Found by `python -m validation.quotes`, after [parts came to be chosen by their orders](../tender.md). These causes were traced:

- The search stops after 256 choices. Seed 920 is 2.4% cheaper without a NIC. A budget of 3,000 took 6 s for another wiring of 128 GPUs, which a screen cannot afford.
- Placing is greedy and depends on the parts, so a smaller quote can happen on a better one: 1.4% for seed 1086.
- A discount that only one phase reaches may need a mix that no choice gives: 0.5% for the small quote of seed 734.
- Owned switches are always used first, and may take an order below its threshold. That is the likely cause of 0.3% for seed 163.

Among like switches, owned ones go to the first, whatever their links' lengths.

Test: `test_a_hard_quote` in `tests/fabric/test_tender.py`, which is expected to fail.

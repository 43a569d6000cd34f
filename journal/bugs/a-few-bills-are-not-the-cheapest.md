# A few bills of hard quotes are not the cheapest

Kind: wrong answer. Status: open.

Found by `python -m validation.quotes`, after [parts came to be chosen by their orders](../tender.md). These causes were traced:

- The search stops after 256 choices. Seed 920 is 2.4% cheaper without a NIC. A budget of 3,000 took 6 s for another wiring of 128 GPUs, which a screen cannot afford.
- Placing is greedy and depends on the parts, so a smaller quote can happen on a better one: 1.4% for seed 1086.
- A discount that only one phase reaches may need a mix that no choice gives: 0.5% for the small quote of seed 734.
- Owned switches are always used first, and may take an order below its threshold. That is the likely cause of 0.3% for seed 163.

Of 1,200 random wirings and quotes, four without shuffles cost 0.01% to 0.17% more than under 0.6.0. They have more upgrades or longer splitters. Whether 0.6.0's orders for them were whole was not traced.

Among like switches, owned ones go to the first, whatever their links' lengths.

Test: `test_a_hard_quote` in `tests/fabric/test_tender.py`, which is expected to fail.

## How often

On 2,000 new quotes, from `--first-seed 10000`:

| Property | Held | The others |
| --- | --- | --- |
| No line raises the cost, or refuses the wiring | 1,992 | None was refused. Seven were up to 0.7% dearer, and **seed 11551 was 38% dearer**. |
| A small quote's bill is that of brute force | 1,993 | One was 0.08% dearer. Six were up to 3.6% cheaper, probably by mixes that the brute force does not try. That was not traced. |

Seed 11551 uses up its 256 choices before it finds the smaller quote's switches, and takes several seconds over its placings.
The choices that follow one whose cages do not suffice are tried last, so they may never be reached. Giving them a share of the budget is the next thing to try.

The third property, that orders can be built, has not been run on all 2,000. An earlier version passed 1,197 of seeds 0 to 1,199, and the other three pass now.

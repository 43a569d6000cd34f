# Some orders are dearer than those of 0.7.0

Kind: a wrong answer. Status: open. Three of the six worst known cases are fixed.

[Two thousand quotes](../two-thousand-quotes.md) had 19 such orders, of which 13 were dearer by under 0.2%. The other six were run again under both releases, and the search was traced.

| Rich seed | 0.7.0 | 0.8.0 | Now | Cause |
| --- | --- | --- | --- | --- |
| 931914 | 1,545,889 | +5.9% | -2.2% | Shares lean on connectors that bundles cannot fill. |
| 931737 | 419,960 | +1.9% | -0.5% | HiGHS ended a branch with "unknown". |
| 930026 | 943,956 | +1.6% | -0.2% | Shares reach a discount exactly, and whole parts fall short of it. |
| 930325 | 1,898,928 | +1.2% | +1.2% | The first draft's outfit spends all of the work on reaching a discount. |
| 931554 | 1,818,038 | +0.9% | +0.3% | Its price moves 40 cables between phases, where 128 would pay. |
| 930105 | 300,300 | +0.7% | +0.7% | The cheapest order lands within 16 of a threshold of 299,328. |

| Change | By itself |
| --- | --- |
| A branch that ends with "unknown" is [solved again](a-solver-s-fault-became-a-verdict.md) | 931737 is at 417,978, within 0.01% of its floor. |
| An early start with no shared connector, and any models | 931914 falls from 1,637,618 to 1,511,767. That start had been tried only with one model at a time. |
| If the price sits on a threshold, starts that pass it by 0.05% to 1.5% | 930026 falls from 959,438 to 941,694. Its first draft had cost 991,033, as the outfit made up the shortfall with dear parts. We had blamed its moves, wrongly. |

On 300 new quotes, from seed 950000, the last two made no order cheaper and one dearer by 0.18, and took no longer. So they help only hard cases.

What failed:

- For 930325, 16 kinds of start with unlimited work got no lower than 1,913,092, which is still 0.7% over.
- For 930105, every start pads with a second NIC, whose one spare is rounded up. The exact programme has 1,635 variables, and finds nothing better within its work.
- For 931554, the price's rounded parts [vetoed every move](placing-lets-a-line-raise-a-price.md), which is mended. Planning moves as if all cables shared cages then gives 0.7.0's 128 moves, and an order of 1,800,409, which is 1.0% below it. That is not used yet: it plans moves for which no parts are known to have room, and it has been tried on no other quote.

The 13 small cases were not run again, since their seeds were not kept.

Test: `test_no_order_is_dearer_than_that_of_0_7_0` in `tests/fabric/test_solver.py`, of which three cases are expected to fail.

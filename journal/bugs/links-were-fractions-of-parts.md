# A bill had half modules, two media in one cage, and bare fibres on pluggable switches

Kind: wrong answer. Status: fixed.

Found by pricing published designs as a buyer would. A link was one part, so modules had to be folded into its price.

| Case | Bill | Right |
| --- | --- | --- |
| 4,096 GPUs, with pluggable and co-packaged switches on offer | $8.66M: pluggable switches with the other's bare fibres | $18,659,840, co-packaged |
| 2 x 200G on an 800G NIC | Half a module a NIC, up to $2.76M too little | A whole one |
| ZCube on twin-port NICs | 928 of 1,024 cages held copper and an optic | One medium a cage |
| 200 owned switches, stated at a price of 0 | 640 free ones | 200 free and 440 bought |
| Optics priced by the metre | 25 lengths, a metre apart | Stock lengths |

Fix: quotes list modules, fibres, cages and owned switches: see [parts](../parts.md). A file that folds them into cables keeps its bill, since it cannot be told from
a quote for whole cables. A two-port NIC with plain cables has two cages unless it states `cages: 1`, as cards of both kinds are sold.

Test: `tests/fabric/test_assemblies.py`.

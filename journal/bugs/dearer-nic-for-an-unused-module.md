# A dearer NIC was bought because of a module that the bill never used

Kind: wrong answer. Status: fixed.

Found in tests of orders. A quote had cables, two NICs, and a module that fitted only the dearer one. 1,024 GPUs got that NIC and no module, for 4,884,800 in place of 3,041,600.

Cause: a NIC was weighed with its cheapest module before any length was known, and was a last resort if only other NICs took one.

Fix: each choice of NICs is bounded and priced with its links. The estimate is deleted.

Test: `test_a_module_that_is_never_bought_does_not_choose_the_nic` in `tests/fabric/test_tender.py`. It fails on 0.6.0.

Cost: see [choosing parts by their orders](../tender.md).

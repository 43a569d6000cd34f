# One more NIC in a quote made every textbook design unbuildable

Kind: wrong answer. Status: fixed.

Found by a review that followed leads from tests of orders. The added NIC had a cheaper module, which did not reach some leaves. `check` went from four families to none.

Cause: the NIC was fixed before lengths were known, and after a refusal only other switches were tried.

Fix: the search for parts starts from every choice of NICs. A wiring is refused only if none gives an outfit.

Test: `test_a_cheaper_nic_whose_module_falls_short_refuses_no_wiring` in `tests/fabric/test_tender.py`. It fails on 0.6.0.

Cost: see [choosing parts by their orders](../tender.md).

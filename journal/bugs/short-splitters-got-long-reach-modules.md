# Short splitters got long-reach modules if any link was long

Kind: wrong answer. Status: fixed.

Found in tests of orders. With two halls 150 m apart, `hpn` put 500 m modules on its 30 m splitters, which raised the bill by 19%.

Cause: nothing said which splitter a link would lie in, so its modules were bought for the wiring's longest link.

Fix: each link has its own shared fibre's length, and modules that reach that far. [Lengthening](order-lacked-long-shuffles.md) settles that length.

Test: `test_short_splitters_get_short_modules_beside_long_links` in `tests/fabric/test_tender.py`. It fails on 0.6.0.

Cost: see [choosing parts by their orders](../tender.md).

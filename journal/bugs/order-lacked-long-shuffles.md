# The order had too few long shuffles for its own cable list

Kind: wrong answer. Status: fixed.

Found in tests of orders. A `zcube` of 1,024 GPUs listed 47 links on the 30 m shuffle, and bought 10, which carry 40.

Cause: the bill counted each connector by its own longest link, and the cable list named the longer of a link's two ends. A short link beside a long one was long at one end and short at the other.

Fix: a connector holds links of one fibre only. `pricing/lengthening.py` fills a long fibre's connectors with shorter links, which then are long at both ends, and prefers those that open no other connector.
The bill and the list both read each link's fibre from that result. The cabling without lengthening is proposed too, if the cages suffice.

Test: `test_each_length_of_shuffle_is_bought_for_the_links_that_are_listed_on_it` in `tests/fabric/test_tender.py`. It fails on 0.6.0. The checker of `test_assemblies.py` no longer excuses shuffles.

Cost: such orders are dearer, since they are now whole. Of 127 textbook builds of `benchmarks/16k-parts.yaml`, 27 rose: 25 by under 0.05%, one by 0.1% and a `zcube` by 1.0%.
There, full switches pass a length on from connector to connector, and the 50 m shuffles go from 3,613 to 8,647. The pass is greedy, so a list with fewer may exist.

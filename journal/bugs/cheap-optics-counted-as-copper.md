# Time lost to failures counts copper where the bill buys optics

Kind: wrong answer. Status: fixed.

Found in tests of the commands and pages, by adding up the failures of exported cable lists. A quote gained an active copper cable that was dearer than its optic.
The pick's bill of 576 optical links stayed the same, but its stops fell from 8.0 a year to 3.9.

Cause: a link was copper if any copper cable reached, and the bill takes the cheapest that does. Fix: the catalogue says which that is.
Where `max_watts` makes a bill take cooler parts, the quote alone does not tell. Tests of files found a fifth of such bills miscounted. These now
keep their number of copper links in `needs`, as a band with no cables, which 0.4.0 passes on. No score changes.

The tests are in `tests/report/test_pick.py` and `tests/fabric/test_power_limit.py`. Cost: the cables of the catalogue are hashed once for each wiring that is weighed.

# Like links all get twin modules, where a few would do

Kind: wrong answer. Status: open.

Found while fixing [uneven cages](cages-had-to-be-equally-full.md). A leaf has 16 free cages and 20 uplinks of one length. With singles at 500 and twins at 1,400 it gets 10 twins, for 14,000. Twelve singles and four twins would cost 11,600.
It takes a twin that costs more than two singles, and too few cages for singles alone.

Cause: All the links of a cell take one assembly, but for those that fill a cage or a connector.

Not tried, for lack of time: moving single links to the dense assembly, as `Cabling`'s upgrades allow, until each switch fits.

Test: `test_dear_twins_are_bought_only_for_the_cages_that_lack` in `tests/fabric/test_uneven_cages.py`, which is expected to fail.

# Like links all get twin modules, where a few would do

Kind: wrong answer. Status: fixed.

Found while fixing [uneven cages](cages-had-to-be-equally-full.md). A leaf has 16 free cages and 20 uplinks of one length. With singles at 500 and twins at 1,400 it gets 10 twins, for 14,000. Twelve singles and four twins would cost 11,600.
It takes a twin that costs more than two singles, and too few cages for singles alone.

Cause: All the links of a cell take one assembly, but for those that fill a cage or a connector.

Fix: `pricing/thinning.py` takes an outfit that fits, and gives each switch's free cages to the swaps that save most for a cage, in the earliest phase first. It changes one end's module, and no fibre, so the connectors keep their width.
The same swap gives an odd link a single beside cheap twins, which was a wider case of this bug.

The cheapest outfits that were counted are thinned, up to 256. With only four, one more line raised seed 5 by 0.4%. The bounds do not see the saving, so a dear outfit might still win: the blends are searched once more, with the ceiling raised by the most that the free cages can save.
That comes last and has work of its own, so it takes none from the other searches. A quote in which no sparser module saves anything skips it.

Of 400 random quotes, 42 got a cheaper bill, by a median of 0.3% and up to 2.8%. None got a dearer one.
With cages taken in no order of phase, one more line raised seed 90127 by 0.07%, alone among 360 quotes with modules. With the order it does not.

Tests: `test_dear_twins_are_bought_only_for_the_cages_that_lack` in `tests/fabric/test_uneven_cages.py`, and the three after it.

Cost: the median of those 400 quotes went from 14 to 21 ms, on a busy machine. The examples and `benchmarks/16k-parts.yaml` have no such modules, and keep their bills.

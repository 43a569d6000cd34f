# A run of 0.8.0 was told that the layout of its pick "is left out"

Kind: a wrong statement. Status: fixed before it was released.

Found by a model that tried the fixes of layouts on earlier releases' data. The warning went by today's rule on memory, which 0.8.0 did not have, so the pick rested on the very layout that was called left out.

Fix: beside an older simulator's scores, such a layout only "may not run". Test: `tests/report/test_old_layouts.py`.

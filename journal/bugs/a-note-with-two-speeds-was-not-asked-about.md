# A note with two speeds was not asked about

Kind: wrong answer. Status: fixed.

Found in tests of the fixes to files. Rows of 400G under "Uplinks changed from 400G to 200G" were read unasked. So were they if a cell said that, if other rows had 200G, or if some had no speed.

Cause: Only a text's highest speed counted, and only if no row had it and every row had one.

Fix: Each link's speed in a text counts, but not a lane's. At first a note that named just the rows' speeds was spared, which let a change from 400G to 200G pass in a file that has both. Now only an attribute whose values are just those speeds is.

Tests: `tests/importing/test_unread_text.py`. The cost is one more question for such files, also under a mapping that 0.6.0 confirmed.

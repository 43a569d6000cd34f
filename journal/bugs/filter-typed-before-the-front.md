# A filter that was typed before the front had arrived raised an error in the page

Kind: crash. Status: fixed.

Found by the test of viewers, which failed by chance. The page recovered when the front came.

Cause: the filters were live before there was anything to draw. Fix: drawing waits for the first front, and then uses what was typed.

A wrong guess: that the error was the browser's report of a viewer's refused request. The test passed once after that request was removed, and failed again in CI.

Test: `tests/service/web/test_picks.py` holds the front back until a budget has been typed.

Cost: none.

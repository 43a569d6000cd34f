# A run that its network limits fits a rate that it cannot know

Kind: wrong answer. Status: fixed.

Found in tests of answers. At 500 TFLOP/s Qwen3-235B takes 15.61 s on 200G, all of it in all-to-alls. A measured 15.7 s fitted 254 TFLOP/s with nothing unexplained, which made the step on 400G 43% too slow.
The exact 15.61 s was refused, even before a second run that gave the rate. In the other order the two fitted 500.

Cause: The first run always gave the rate, and any root was kept, though a step is flat in the rate while its computation hides behind its traffic.
The same held for an overlap beyond the one that hides all computation, and for links that are faster than the host's.

Fix: `calibration/steps.py` sorts the runs by their simulated traffic over their computation. The rate is from the first that twice the rate would shorten by 10%, and without one the file is refused.
The overlap is from the run that it moves most. Neither an overlap nor an efficiency is fitted if its curve levels off at about the measured time.

Not chosen: Least squares over all runs needs a search in two dimensions, and lets one mistyped run move every value. It was not built.
For links, "about" is 1%. A first try with 10% left an H100's ordinary 360 GB/s unfitted, since NVLink allows it 371.

Tests: `tests/calibration/test_determined.py`. Its round trips also passed on 150 more seeds.

Cost: `check examples/measured.yaml` takes 5.1 s against 5.2, with the same values. A third run is now simulated about six times, where it was once, and may be the one that is fitted.

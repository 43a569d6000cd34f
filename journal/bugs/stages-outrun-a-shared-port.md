# The screen's step is shorter than its traffic allows where stages share a few ports

Kind: wrong answer. Status: open.

Found by the tester of the mended simulators, in one of about 2,400 random jobs and wirings. It needs several stages on one server, as with `pp` before `dp`,
and GPUs that borrow others' ports. We then took half or more of one server's cables from 300 textbook builds, under jobs whose traffic outweighs their computation.
In 19 the screen's step was shorter than that server's traffic takes to leave it, by up to 18%. The fine step keeps the law in the three that the test has.

Cause: the step's floor is that of each stage alone. Staggering charges only a share of the other stages' traffic, though all of it must cross the same port.
Before [that share was lowered](stages-disagree-side-by-side.md), 11 of the 300 were short, by up to 28%.

Tried: the floor at the paces of all stages sending, where they lie side by side. Five stayed short, by at most 2.3%. But the floor adds up collectives whose busiest
links differ, so it is then too high elsewhere. On a mesh the fine step fell to 0.87 times the screen's, which fails a test of their agreement.

Not tried: routing all of a step's traffic as one more load. That is an exact floor, and costs a load for every wiring and failure.

Test: `test_no_step_is_shorter_than_its_stages_take_to_share_a_port` in `tests/attack/test_heavy_jobs.py`, an expected failure for the screen.

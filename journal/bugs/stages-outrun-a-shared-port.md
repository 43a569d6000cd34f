# The screen's step is shorter than its traffic allows where stages share a port or link

Kind: wrong answer. Status: fixed.

Found in tests of the mended simulators, in one of about 2,400 random jobs and wirings. It had several stages on one server, as with `pp` before `dp`,
and GPUs that borrow others' ports. We then took half or more of one server's cables from 300 textbook builds, under jobs whose traffic outweighs their computation.
In 19 the screen's step was shorter than that server's traffic takes to leave it, by up to 18%. Links between switches had the same fault, in either `order`:
where two servers share one uplink, steps were up to 42% short.

Cause: the step's floor was that of each stage alone. Staggering charges only a share of the other stages' traffic, though all of it must cross the same port.
Before [that share was lowered](stages-disagree-side-by-side.md), 11 of the 300 were short, by up to 28%.

Fix: all of a pipeline's traffic in a step is routed as one more load (`simulate/screen/floor.py`), and the step lasts at least as long as its busiest resource needs.
That holds packed, scattered and with a switch down. The load is sprayed even under ECMP, since the busiest link can expect no less than any link's mean.
The naive twin routes it too. It takes its loads from the product, so the tests count the bytes for themselves.

Of 1,088 random jobs and wirings, 29 broke the law at a server's ports, and now none does. The floor raised 170 of their steps, by up to 32%, and none past the fine step.

Wrong guess: the floor at the paces of all stages sending. It adds up collectives whose busiest links differ, so it is too high. On a mesh the fine step fell to
0.87 times the screen's, which failed a test of their agreement. That sum now only bounds the floor from above, so that few failures and scattered jobs need the new load.

Tests: `tests/attack/test_shared_links.py`, and `test_no_step_is_shorter_than_its_stages_take_to_share_a_port` in `tests/attack/test_heavy_jobs.py`.

Cost: about a tenth of a screen at 16,384 GPUs, and none for a job of one stage. On textbook builds and a busy machine, the mean went from 23.8 to 26.3 ms for
`examples/16k.yaml`, and from 11.2 to 12.3 ms for team 02. Those builds' scores did not change.

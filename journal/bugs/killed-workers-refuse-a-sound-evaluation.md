# A user's sound wiring is refused because its workers were killed

Kind: broken promise. Status: fixed.

Found in tests of the workers' fixes, from a lead of their author. The only worker was killed 0.25 s after each connection. After 33 kills, a request to re-check a sound wiring
of 8,192 GPUs got 422: "No worker could score it". Killing workers is promised to cost only time, and a program takes 422 as final.

Cause: [Trials](killed-workers-cost-a-sound-wiring.md) were given only to a search's tasks. A user's evaluation still gave up after thirty lost tries.

Fix: It gets the same trials, on workers that have stayed up. The request waits meanwhile, and ends if its caller hangs up or its campaign goes.

Test: `tests/service/core/test_setbacks.py`. On real processes the request outlasted 45 kills, and was then scored.

Cost: A wiring that does end its worker ends three more, and is refused half a minute later or more.

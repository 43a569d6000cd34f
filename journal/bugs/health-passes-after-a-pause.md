# A server that wakes from a pause passes a health check without a majority

Kind: wrong answer. Status: fixed.

Found in tests of the service, on three real nodes. A server was paused under load, and the other two nodes were then stopped for 3 s.
A health check that waited for the server to wake got 200 in 5 of 25 rounds. Without the pause, none of 15 did.

Cause: Since [the fix for starved servers](starved-servers-time-out.md), any answer of the store that arrives during a check passes it. The waking server read answers that it had been sent before the pause.

Fix: An answer counts only if its call began after the check.

The first fix also took calls that began up to 2 s earlier, for the sake of starved servers. The same trial then gave none in 25, but a check could still pass for a majority that had just been lost.

Test: `tests/service/core/test_starved.py`. `python -m validation.stale_health` shows it on real nodes.

Cost: A starved server passes only if a whole call fits into its caller's patience. An idle one [with a seventeenth of a core](../restarts-on-starved-cores.md) passed 20 checks of 20, each within 3 s.

# A server that wakes from a pause passes a health check without a majority

Kind: wrong answer. Status: fixed.

Found by the tester of the service, on three real nodes. A server was paused under load, and the other two nodes were then stopped for 3 s.
A health check that waited for the server to wake got 200 in 5 of 25 rounds. Without the pause, none of 15 did.

Cause: Since [the fix for starved servers](starved-servers-time-out.md), any answer of the store that arrives during a check passes it. The waking server read answers that it had been sent before the pause.

Fix: An answer counts only if its call began at most 2 s before the check. The same trial then gave none in 25.

Counting only calls that begin after the check would be exact. But a starved server's calls take about as long as a check waits.

Test: `tests/service/core/test_starved.py`. `python -m validation.stale_health` shows it on real nodes.

Cost: A starved server whose calls take over 2 s passes its check later. A check can still pass for a majority that was lost under 2 s before it.

# Readers who wait for room each hold a whole answer

Kind: broken promise. Status: fixed.

Found in tests of large loads. 900 followers of a front of 3.3 MiB, all far behind, grew a server by 2,438 MiB, where answers may have 192.

Cause: The allowance was asked only after a handler had built its body, and the request kept the body for the half second that it waited.
`contenders`, `verdicts` and `marked` did the same. Picks, bills, exports and studies read a whole front or cable list before they queued for a child,
with no limit on the queue.

Fix: In `service/api/delivery.py`, a read that finds no room drops its answer before it waits, and builds it again inside its hold. Reads that need a child
take one of three turns for their team and route before they read anything, and keep it until the answer is counted.

Other designs:

- Working out each answer's size from its lines' lengths mends only the routes that are changed for it.
- Refusing at once, with no wait, is simpler, but gives 503 to a burst that half a second would have served.
- Reserving 10 MiB for each turn would count what a waiting pick has read. But ten teams with three pages open would then use up the allowance while
  holding almost nothing. So turns bound that memory, and the allowance does not count it.

Tests: the three about waiting readers in `tests/service/api/test_memory.py`.

Cost: a read that has waited is built twice. In the same burst the server grew by 220 MiB, and served 204 of the 900 where it had served 274. The rest
got 503, as before. Those are single runs on a shared machine.

# A slow breeder took back the leases that it had just given

Kind: hang. Status: fixed.

Found by looking for timeouts that make more work under overload, and reproduced in the simulation.

Cause: A lease or an order to a copy is dated from the start of the breeder's step, but leaves at its end. After a step of over 3 s, the next one found those leases lapsed,
before any worker could have renewed them. After one of over 6 s it also gave up its copies, and sent the whole history to new ones.

Fix: Terms are longer by the slowest step of the last 5 s, and by the time that frames wait at the server.

Test: `tests/service/core/test_overload.py`, for leases. The copies' part has none.

Cost: A lost worker's tasks come back later by that much.

# A worker that stays up takes no work from a lone node that has been rolled back

Kind: hang. Status: fixed.

A lead from tests of workers, shown on the worker's state machine. New campaigns would wait until the store's revision had passed the old one, with a worker connected and no message.

Cause: A worker keeps the routes of the highest revision that it has heard. A lone node that comes back from a snapshot of its machine counts on from a lower one.

Fix: A worker that has lost every server takes the next routes that it is sent, unless they are the empty ones of a server that has just started.

Test: `tests/service/core/test_worker.py`.

Cost: After it has lost every server, a worker may follow a stale one's routes until it reaches another.

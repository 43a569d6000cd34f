# A cancel can make a new quote say that a user's wiring is left out

Kind: wrong answer. Status: fixed.

Found by reading the worker's code, and shown on its state machine alone. A user's wiring is a seed of a new quote, and the campaign is cancelled while a worker has it.
The worker reported the seed as refused. A breeder that had not yet seen the cancel would write that the wiring is left out, since "its cable list could not be read".

Cause: The worker took any task with the source `user` for an evaluation that a user waits for.

Fix: It goes by the lease. A breeder hears only of a seed whose cable list is gone.

Test: `tests/service/core/test_worker.py`.

Cost: None.

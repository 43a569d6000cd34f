# A number of 20 digits in a design stops other teams' campaigns

Kind: hang. Status: fixed.

Found in tests of clients. One request left another team's campaign at 36 of 40 screens.

Cause: MessagePack raised after the task had joined its evaluator's queue, so every later answer was matched to the task
before.

Fix: The pool encodes a task before it takes it in, and refuses one that cannot be sent. Any other error in sending ends
the agent, whose leases then lapse.

Bounds on the genome's type were the first idea. But a stored `failed` result may hold a gene beyond 63 bits, and its
log would then not open.

Test: `tests/service/pool/test_pool.py`, with such a number and with a lone surrogate.

Cost: One more encoding of each task.

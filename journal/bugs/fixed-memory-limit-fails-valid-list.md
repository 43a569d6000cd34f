# A valid cable list is saved as failed for a fixed limit of 8 GiB

Kind: broken promise. Status: fixed.

Found in tests of workers. A list of 16,384 switches ran out of memory with 107 GiB free.

Cause: An evaluator's limit was at most 8 GiB on any machine.

Fix: It is half of the machine's memory, or up to 8 GiB if that is more. What still does not fit is refused with 422,
and nothing is saved.

Test: `tests/service/pool/test_limits.py` and `tests/service/core/test_setbacks.py`.

Cost: A runaway evaluator can take more of a large machine before it is ended.

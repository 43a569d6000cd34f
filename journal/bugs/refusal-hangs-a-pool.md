# A refusal hung a pool of processes for ever

Kind: hang. Status: fixed.

Found in tests of clients. The docs let forked processes share a client. `multiprocessing.Pool.map` over campaigns' IDs never returned
if one of them had been deleted, and returned at once if none had.

Cause: `ServiceError` could not be unpickled, since its status was not among its arguments. That killed the pool's thread for results.

Fix: It is pickled with its status. The client's other errors already came back whole.

Test: `tests/cli/test_python_values.py`. Cost: None.

# Routes without a query ignore any parameter

Kind: broken promise. Status: fixed.

Found in tests of clients. `evaluations?stage=fine` gave a screen score, and `DELETE ?dry_run=true` deleted.

The cause: only handlers that read a query checked it. The fix: `Operation.handle` refuses a query or a body's field on a route that takes none, and a
parameter that is given twice is refused everywhere. That includes `/healthz` and `/metrics`, so a probe that adds a parameter has to drop it.

The test is in `tests/service/api/test_once.py`.

# The pages export with default options only

Kind: broken promise. Status: fixed.

Found in the project's own journal and documents. They took no names of hosts or NICs.

Cause: The route had no such fields. Fix: A design has a form with the command's options.

The test is in `tests/service/web/test_staleness.py`. It costs nothing.

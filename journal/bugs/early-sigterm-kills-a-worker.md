# SIGTERM in a worker's first seconds ended it by the signal, and not with 0

Kind: broken promise. Status: fixed.

Found in tests of operators' tools. A scheduler counts that as a failure.

Cause: The handler belonged to the event loop, so there was none during the imports or after the loop had closed. Fix: The command installs one before it imports the agent. The agent replaces it while it works, and then ignores the signal. The time before the command line has been parsed is still uncovered.

Test: `tests/cli/test_worker_signals.py`. No cost.

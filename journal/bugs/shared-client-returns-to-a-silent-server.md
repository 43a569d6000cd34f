# Threads that share a client keep returning to a silent server

Kind: broken promise. Status: fixed.

Found in tests of clients. With one of three servers paused, six threads went on waiting 5 to 35 s, and some calls failed.

Cause: Each failure moved the shared choice of server on by one, whichever server had failed. Threads that timed out together turned it full circle.

Fix: Each request goes round the servers by itself. The shared choice moves on only if it names the server that failed, and follows any that answers.

Test: `test_callers_who_fail_together_leave_the_silent_server_for_good` in `tests/cli/test_failover.py`. No cost.

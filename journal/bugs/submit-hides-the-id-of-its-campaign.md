# `submit --json` fails after it has made its campaign, and hides the ID

Kind: broken promise. Status: fixed.

Found in tests of clients, which paused the service just after the acknowledgement. Submitting again would have started a second campaign.

Cause: With `--json` or `--from`, the command read the status again before it printed anything. Fix: It prints the status that the submission was answered with.

Test: `test_a_submission_that_was_acknowledged_is_printed` in `tests/cli/test_failover.py`. No cost.

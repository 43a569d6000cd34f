# The checker of clients' histories failed a sound upgrade from 0.6.0

Kind: test. Status: fixed.

Found in tests of the fixes for upgrades. `--upgrade-from` 0.6.0 reported 156 broken promises, and each was the checker's mistake.

Cause: It asked the earlier release for its log as 0.5.0 gave it, so 0.6.0's bounds seemed lost. It took a new field that 0.7.0's command prints for an old result, and
that the stored result lacks, for one that the upgrade had dropped. And it expected an old command that outlived the upgrade to be served.

Fix: The earlier release gets the same requests as this one, so it must be 0.6.0 or later. Only answers from before the upgrade say which fields must stay.
The refusal of another release's client is right for a command that began before the upgrade ended.

Test: `tests/faults/test_history.py`, and the same run again. A new planted lie reverses the proposals.

Cost: The checker no longer begins with 0.5.0.

# After a loss of power, one damaged store kept all three nodes down

Kind: hang. Status: fixed.

Found in tests of nodes. Its etcd kept ending, and a sound node stayed out.

Cause: A member that could not start was counted among those that did.

Fix: Nobody stays out. A store that cannot be read is no donor, and a member that keeps ending is not counted on.

Test: `tests/service/node/test_outages.py`.

# A wiring that is scored again after a minute without workers is missing from `repeated`

Kind: broken promise. Status: fixed.

A lead from tests of workers, shown by a test of the partition's rules.

Cause: A partition forgot an idle campaign after 60 s, with its claims.

Fix: It keeps the claims, of the last 256 such campaigns.

Test: `tests/service/core/test_partition.py`.

Cost: None to speak of.

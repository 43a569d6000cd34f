# From the safe copy of the operator's folder, `cluster replace` made a second n4

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. The live n4 did not serve in 15 of 20 looks.

Cause: As in [stale-plan-gives-a-name-twice.md](stale-plan-gives-a-name-twice.md).

Fix: The same.

Test: `tests/service/node/test_members.py`.

# `audit` said that it had recounted the orders of 0.8.0, and skipped them all

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.9.0, before its release. An old folder in which one order had another's layout passed.

Cause: Only orders of today's simulator were checked, and the version had just been raised.

Fix: Every saved order is recounted. For an old one, the figures that it never saved are left out of the comparison.

Tests: `test_the_audit_recounts_its_orders` in `tests/fixtures/test_old_floors.py`.

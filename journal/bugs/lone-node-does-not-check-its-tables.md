# A lone node starts on a store whose revisions jump, or whose role is garbled

Kind: wrong answer. Status: fixed.

A lead from tests of servers and workers, shown on a real node. With a changed note of compaction or last revision, its next position was 1,048,577 after a few dozen writes.
Writes that it applies from its log would move with that. With a garbled role its member ended at every start, and the status named no way out.

Cause: The check of those was left out for a lone node, which has nowhere to fetch from.

Fix: It makes the same check, refuses the store, and says to restore.

Cost: A lone node with such damage is down until it is restored, where it may have served.

Test: `tests/service/node/test_damaged_tables.py`.

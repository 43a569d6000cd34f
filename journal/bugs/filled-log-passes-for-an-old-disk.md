# A former leader that took a peer's log could pass for an old disk

Kind: hang. Status: fixed.

Found in tests of nodes, on real nodes, and never released. A leader was killed with 200 entries that never committed. The others wrote 22 MB in their place, and went far ahead.
It came back with one of them down, began to take [the other's log](needed-copy-confirms-the-leader-s-damage.md), and then waited for the third node. With small writes it served.

Cause: The log comes in parts of 16 MB, and the first ended among the entries that it replaced. So the node's log was shorter than its mark said, which is how an old disk looks.

Fix: Nothing is written until there is enough to reach the log's former end. A kill within that very write can still leave it shorter, and the node then waits as after a reboot.

Cost: The entries that replace its uncommitted ones are held in memory until then.

Test: `tests/service/node/test_log_gap.py`. On real nodes, `python -m validation.filled_logs tail`.

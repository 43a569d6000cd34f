# A node that dies as a full store gets room again differs for good

Kind: wrong answer. Status: fixed.

Found in tests of the operator's tools, and admitted by the project's own journal.
The node that cleared the last no-space alarm was killed at once. It came back with other revisions, and servers took partitions from each other without end.

etcd 3.4 saves the end of an alarm without its place in the log, so a restart applies the writes that the alarm had refused.

That went on happening [until 0.7.0](refused-writes-are-replayed-after-a-full-disk.md). No answer of that member is confirmed, its node finds that its store differs, and it fetches the store anew.

The test is in `tests/service/node/test_audit.py`.
[two-copies.md](../two-copies.md) has the design, the wrong guesses and the cost.

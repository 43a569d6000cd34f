# A key that changes on one node while another reboots is never mended

Kind: hang. Status: open where no log can settle it, and otherwise fixed.

Found in tests of clients' records, on real nodes. A campaign was submitted while n3 rebooted, and one bit of its key changed on n1. n3 never voted again, and the list of campaigns got 503. Nothing was lost.

Cause: n3 lacked the entry, and its peers' stores were one against one. It never asked their logs, which had the write under a checksum.

Fix: In such a tie it reads a peer's log from where its own store ends, and takes the one version whose key and value are put there.
The log must have every entry from there on. A shorter one might lack the true write, and have another that looks like the changed one.

Tests of that fix showed the same hang for a changed count of a key's versions. In a tie, an entry with more versions than its revisions allow now loses.

Still open: It takes neither if no log reaches back so far, if it has no store (as a dead node's successor) or is restarted in the fetch, or if the entry is a deletion or has changed counters that are still possible.
With no log, two stores hold two possible entries, and only a checksum of each key could decide. A log that was never purged could also serve a node with no store. That was not built.

Cost: The peer's log is read once for each such entry.

Test: `test_the_log_settles_a_key_that_was_written_while_a_node_rebooted` in `tests/service/node/test_second_opinions.py`.
`test_a_dead_node_s_successor_joins_beside_one_changed_bit`, in the same file, has the count, and an expected failure for what is open.

# A key that changes on one node while another reboots is never mended

Kind: hang. Status: fixed.

Found by the tester of clients' records, on real nodes. A campaign was submitted while n3 rebooted, and one bit of its key changed on n1. n3 never voted again, and the list of campaigns got 503. Nothing was lost.

Cause: n3 lacked the entry, and its peers' stores were one against one. It never asked their logs, which had the write under a checksum.

Fix: In such a tie it reads a peer's log from where its own store ends, and takes the one version whose key and value are put there.
The log must have every entry from there on. A shorter one might lack the true write, and have another that looks like the changed one.

It still takes neither if no log reaches back so far, if its own store is gone or it is restarted in the fetch, or if the entry is a deletion or differs only in its counters.

Cost: The peer's log is read once for each such entry.

Test: `test_the_log_settles_a_key_that_was_written_while_a_node_rebooted` in `tests/service/node/test_second_opinions.py`.

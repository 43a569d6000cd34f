# An export whose leaves had one uplink with no port did not read back

Kind: broken promise. Status: fixed.

Found during work on the readers, with random sound files. The DOT and NetBox exports of such a list were refused, as if the spine were for management.

Cause: The export calls such a port `unnamed1`, and the reader took that for a kind of port of its own.

Fix: Where the reader compares kinds of port, that one has no name.

Test: `test_a_lone_uplink_that_had_no_port_reads_back` in `tests/report/test_edited_exports.py`.

Cost: None.

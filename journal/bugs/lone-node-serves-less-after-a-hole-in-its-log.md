# A lone node takes a zeroed sector in its log for the end

Kind: loss. Status: fixed.

Found by reading. A sector in the middle of a lone node's log reads as zeros after a reboot. The node served without the later entries, and etcd then erased them.

Cause: etcd takes a size of zero for the end of its log, and a record with a sector of zeros for a torn one. The node read its log in the same way.

Fix: etcd syncs entries before it writes anything further. So if a state after the hole commits later entries, and another record follows it, the hole was once on disk, and the log counts as garbled.
A lone node also refuses a store that has applied entries past the end of its log. It says that it has no data to vote with, and changes nothing. A node with peers fetches from them.

A hole in the very last write, which the store has yet to apply, looks just like a write that the loss of power tore, and still counts as one.

Cost: None was seen.

Test: `tests/service/node/test_holes_in_logs.py`.

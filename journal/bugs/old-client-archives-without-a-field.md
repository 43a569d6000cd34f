# A client of 0.4.0 archives a newer campaign without one of its fields

Kind: loss. Status: open.

`archive` by a client of 0.4.0 succeeds on a campaign of a later release, but its file lacks each result's `lifelines`, and the service
then drops the only copy. Clients are the last to be upgraded.

Found by the tester of the operator's tools, in unreleased code. All 147 results that had the field lost it, and none with the newest client.
The shortlist of that small campaign was the same without it.

`write_records` in `cli/client/saved.py` decodes each result and encodes it again, which leaves out what it does not know. The
service checks only the position up to which a copy was read.

`validation/old_client_archives.py` shows it. It needs 0.4.0's command, so it is no test.

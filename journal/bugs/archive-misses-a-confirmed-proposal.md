# A proposal that was confirmed during `archive` was not in the archive

Kind: loss. Status: fixed.

Found in tests of clients. While `archive` downloaded, another user scored a saved list again with its counts. Both succeeded, but the zip lacked the check, and
picked a wiring at 351,600 where the service picked one at 232,800.

Cause: A closing held off new results, but not the notes of names and checks.

Fix: A note is guarded on the control record, and a closed campaign refuses one that is new with 409. Since a closing can lapse during a long download, the client
closes again afterwards, and drops nothing unless the file has the service's proposals.

Test: `tests/service/api/test_proposals_while_archiving.py`.

Cost: One more read for each note, and two more requests for an archive.

# A summary that 0.3.0 leaked stays until its campaign is deleted

Kind: broken promise. Status: fixed.

Found by the project's own journal. It cost only space, but archiving did not give that back. Summaries share their keys with cable lists
and seeds, and no record names a leaked one.

The fix, in `service/log/leaks.py`: after archiving, and for archived campaigns as a server starts, each blob that passes its hash and its
checksum, has a summary's fields and is not the control record's is deleted.

[Some still stay for longer](unused-summaries-stay-until-archiving.md).

Cost: as it starts, a server reads each campaign's control record, and the first part of each archived one's blobs.

Tests: `tests/service/core/test_full_store.py`. The simulation leaks a summary too.

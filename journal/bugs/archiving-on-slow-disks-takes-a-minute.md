# With syncs of 0.3 s, archiving a campaign takes a minute or more

Kind: hang. Status: fixed.

Found by the fault test `power`, which broke `resumes` in a full run of CI. Nothing was lost, and every running campaign went on saving.

Cause: On such disks a read of the store takes 3 to 4 s. One team's first try at archiving was refused after 16 s, as an evaluation had landed since its download.
It then closed the campaign (10 s), downloaded again (11 s) and archived (51 s). So it did not reach its next campaign within the harness's 120 s, and a partition that only it used saved nothing.
Three other teams were refused after 23 to 34 s because their campaigns were still being repacked, and had to download again.

A first fix was only partial. The stages' contenders are now read together, and the sweep of leaked summaries runs beside the answer's status. In the simulation that took an archive from 19 reads in a row to 12.
Putting an ended campaign away gains from the first of those too, and an archive waits 60 s for that, where it waited 20 s. The test then passed, but it often did before, and it can still fail.

Fix: [a read costs no sync](../quorum-reads.md), and etcd no longer spends most of its time syncing its file. Archiving also makes 7 reads in a row, and repacking merges up to eight runs in a commit.

What failed: the harness was changed to await no saves from a campaign that had just been closed, on the argument that such a campaign is promised to take none. A second reading rejected that, and it was withdrawn.
The wait is also met by a team's moving on, so it is what catches an archive or a submission that hangs only while the fault is in force.

Tests: `test_archiving_makes_as_few_reads_in_a_row_as_a_submission` in `tests/service/core/test_slow_store.py`, and `test_reads_find_the_last_write_without_going_through_the_log` in `tests/service/node/test_marks.py`.

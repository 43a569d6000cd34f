# A cluster that had grown from one node refused its own bare positions

Kind: broken promise. Status: fixed in 0.8.0, where [only cursors resume a read](../only-cursors.md). The rest of this page is about earlier releases.

Found in tests of the fix for [bare positions](bare-position-skips-results.md). A lone node rebooted, and two nodes were added. `results?after=` with a position from
before the reboot got 200 from the first node and 409 from the others, though the cluster was never restored or forked.

Cause: A lone node's reboot makes a jump, as `trust` does. A server told the two apart by how many nodes the cluster has now.

Fix: An era's record says whether the cluster had one node when it began, under its checksum. Such a jump puts no earlier position in doubt.

Test: `tests/service/api/test_fronts.py`.

Cost: A new field in that record. Nothing says how many nodes began an era that 0.6.0 recorded, or one that waited for room in a full store.
So the first `cluster add` now notes, in a role, that all jumps so far were a lone node's. A node reads that once for each start.

Still open: A cluster that had already grown under 0.6.0 refuses the positions from before that era, and no fix is possible. The record of such an era is the same as after a `trust`. The members and the roles that name added nodes have no revisions, so nothing dates the growth against the era. Taking the positions would skip results after a wrong `trust`.
`test_a_lone_reboot_that_an_older_release_recorded_costs_no_position`, in the same file, has both cases, and the second is expected to fail.

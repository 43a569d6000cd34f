# A campaign that is being deleted lists no proposals, with status 200

Kind: wrong answer. Status: fixed.

Found in tests of upgrades, in `python -m validation.history --upgrade-from`, on a server of 0.4.0. `GET …/proposals` ran beside a `DELETE`,
and gave an empty list for a campaign that had names. The test showed the same in this release, and that `marked` could lack users' wirings.

Cause: one read shows that the campaign exists, and another fetches the notes. The deletion can land between them.

Fix: the notes are read first, and the campaign afterwards. So `marked` makes its two reads in turn, and no longer together.

Test: `tests/service/api/test_reads_beside_a_delete.py`.

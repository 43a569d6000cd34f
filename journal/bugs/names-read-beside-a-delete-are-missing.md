# A campaign that is being deleted lists no proposals, with status 200

Kind: wrong answer. Status: open.

Found by the tester of upgrades, in `python -m validation.history --upgrade-from`, on a server of 0.4.0. `GET …/proposals` ran beside a `DELETE`,
and gave an empty list for a campaign that had names. The test shows the same in this release, and that `marked` can lack users' wirings.

Cause: one read shows that the campaign exists, and another fetches the notes. The deletion can land between them.

Reading the notes first, and the campaign afterwards, would mend both.

Test: `tests/service/api/test_reads_beside_a_delete.py`, expected to fail.

# An old primary's disk passed, though the standby that had the commits was up

Kind: lost data. Status: fixed.

Found by a model that tried the first fix for old disks, in two ways. Each also needs a standby that lags as far as the disk. A campaign of 105 results then got 404, and a revoked token 200.

- The disk was copied just after a promotion, before any server had run. Its own last era was of the earlier timeline, so it was taken for newly promoted, and no other host was asked.
- The standby with the commits had paused its replay, and was asked only what it had replayed.

Fix: the other hosts are always asked, for 1 s after a promotion, since the replaced primary is then likely to be silent. A standby of the same timeline also counts if it has received more log than the primary has flushed.

That last sign fades once the old disk has written as much log again. A paused standby that has not yet replayed an era of this timeline gives none.

Tests: the two `test_nor_does_it_…` in `tests/store/test_postgres.py` that pass. Cost: up to 1 s more for a failover in which a host is silent.

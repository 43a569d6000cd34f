# `--storage replicated` also waived `fsync`

Kind: lost data. Status: fixed.

Found by a model acting as a tester of 0.8.0. With `fsync = off`, a loss of power took 63 of 72 shown results. The refusal without the option had advised it.

**Cause.** `Database.weakness` returned before it looked at `fsync`, for any storage but `standby`. A test expected that.

**Fix.** Every kind of storage needs `fsync`, since a single copy that is not synced is no copy. No refusal names `--storage`: a host with no standby may be a primary that was replaced.

**Tests.** `test_no_kind_of_storage_waives_fsync` and the one before it in `tests/store/test_postgres.py`.

**Cost.** A trial on `one-copy` can no longer turn `fsync` off.

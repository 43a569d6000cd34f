# An older release's idempotency key is taken for a slightly different campaign's

Kind: broken promise. Status: fixed where the stored input can tell. The manual states the rest.

Found by reasoning. It is what remains of [a retry after an upgrade](retry-after-upgrade-refused.md). A key that 0.6.0 or earlier stored is sent with a file that only leaves out a field such as `pp`, or changes only its measurements. It gets the first campaign in place of 409.

Cause: The stored input does not say which values were stated, and which came from that release's defaults, presets or fits.

Fix: A stored value that differs from a default which never changed must have been stated, so a file that leaves it out is another campaign. The sources of 0.3.0 to 0.7.0 were compared for such defaults.
They cover the parallel layout, the limits, the search, the workloads' weights and batches, and the placements' shares.

No fix exists for fields that a preset, a `config.json` or a fit can set, or whose default has changed: two different files then give one stored input, and the old digest is of that input. Guessing would refuse a true retry, whose caller might then submit twice.
Parts' details and failure rates could be told, but later releases change those sections, and a key that is two releases old is hardly ever retried. Keys of 0.7.0 and later are exact.

Test: `tests/fixtures/test_old_submissions.py`.

# A client of 0.4.0 archives a newer campaign without one of its fields

Kind: loss. Status: fixed.

`archive` by a client of 0.4.0 succeeded on a campaign of a later release, but its file lacked each result's `lifelines`, and the service
then dropped the only copy. Clients are the last to be upgraded.

Found in tests of the operator's tools, in unreleased code. All 147 results that had the field lost it.
A [first fix](old-client-archives-without-new-fields.md) had upgraded servers refuse such a client. Tests of upgrades then
showed the loss through a node that had yet to be upgraded, in 121 of 160 results.

Cause: the client decodes each result and encodes it again, which leaves out what it does not know.

Fix: results [have no new field](old-server-saves-without-a-field.md). So the refusal has gone, and old clients archive new campaigns.

Test: `tests/fixtures/test_older_readers.py`. `validation/old_client_archives.py`, which needs 0.4.0's command, showed it and passes.

Since 0.6.0 [one release runs at a time](../one-release-at-a-time.md), so what served only two releases at once is gone, with its tests and scripts.

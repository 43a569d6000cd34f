# A worker's report could make a campaign's notes too large to write, or unreadable

Kind: hang. Status: fixed.

Found while looking for [records that fail their owner](../checking-what-is-saved.md). A breeder's notes quote the `problem` of a task that is left out, and a commit holds 1 MiB.
Each owner failed at the same write. The notes also sum `cpu_s`, and two reports of 1e308 made that infinite, which a status cannot hold.

Fix: a report's texts are cut to 16,000 and 40 characters, and one with an impossible time is refused.

Tests: `tests/service/core/test_bad_records.py`.

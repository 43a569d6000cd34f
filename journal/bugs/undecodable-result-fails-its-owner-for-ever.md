# One undecodable result made a campaign's owner fail for ever

Kind: hang. Status: fixed.

Found by a stress test of 0.5.0. Servers saved a result whose `needs` could not be decoded. At the campaign's end its last summary raised, and the campaign passed between servers
255 times in nine minutes. The service's own benchmark made such results, so its row `stored` hung.

Fix: every field is [checked before it is saved](../checking-what-is-saved.md), readers get by without what an older release let in, and an owner that keeps failing for a reason other than its machine ends the campaign and says why.

Tests: `tests/service/core/test_bad_records.py`.

The benchmark had two more faults behind that one, so its row cannot have run on 0.5.0. Its stand-in for an agent lacked a method, and its copies of batches kept the checksums of their old keys.

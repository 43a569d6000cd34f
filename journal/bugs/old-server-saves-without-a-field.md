# During an upgrade, servers of 0.4.0 save a new campaign's results without one of their fields

Kind: loss. Status: fixed.

Found in tests of upgrades, in unreleased code. With one node of three upgraded, 263 of a new campaign's 396 results were saved without
`lifelines`, and with two, 39 of 160. The workers were told that they were stored. Such results count too few stops, which can change
the recommendation, and a new quote inherits them.

Cause: any server may own a partition. It decodes each result and encodes it again, which leaves out what it does not know.
The checker of histories missed it, because it takes an absent field for null, and never sees what a worker sent.

Fix: the two counts travel inside `needs`, which 0.4.0 passes on as bytes. Its reports read `needs` too, and refuse a longer record, so the
counts are a band of no cables. Keeping new results from old servers would have stalled new campaigns until the last node was upgraded.

Test: `tests/fixtures/test_older_readers.py`. `validation/saving_in_an_upgrade.py`, which needs 0.4.0's command, showed it and passes.

Cost: `needs` is unpacked and packed once more for each score, and twice more for each reused result.

Since 0.6.0 [one release runs at a time](../one-release-at-a-time.md), so what served only two releases at once is gone, with its tests and scripts.

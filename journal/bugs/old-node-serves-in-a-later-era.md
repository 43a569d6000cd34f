# A node of 0.4.0 serves in a later era, with no results or wrong positions

Kind: wrong answer. Status: fixed.

After an outage that begins an era, the store's positions jump. A node that still runs 0.4.0 knows nothing of that, and nothing keeps
it out. It answers 200 with no results for finished campaigns, and writes positions without the jump, so that the upgraded nodes
too change known results' positions and give fronts that are not those of their prefix.

Found in tests of the operator's tools, in unreleased code. Four of five nodes were upgraded, all lost power, and the fifth came back last.
It served 0 of 96 results, and a checker saw 9 violations in 25 s. Three nodes did the same after `cluster trust`, with 30. With the last
node upgraded too, there were none. A lone node begins an era at every reboot, and 0.4.0 then opens its store and serves no newer result.

The cause is that an era's jump is only a key in the store (`begin_era` in `service/node/peers/ledger.py`), which 0.4.0 ignores. A restore's
jump is in a plan of format 2, which releases that do not know it refuse.

Fix: An era has a jump only if every voter is known to have run a release that follows it. After a jump, a node's `node.json` takes format 3,
which 0.4.0 refuses. The cost is that a wrong `cluster trust` in the middle of an upgrade can still give a position twice.

Since 0.6.0 [one release runs at a time](../closing-the-last-losses.md#one-release-among-nodes), so that fix and its tests are gone.

Test: `tests/service/node/test_versions.py`.

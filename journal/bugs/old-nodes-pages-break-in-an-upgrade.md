# Half way through an upgrade, a page on a node of 0.3.0 shows no rows

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. With two nodes of three upgraded, the third's pages of five finished campaigns had no rows, in a real browser.

Cause: [An upgraded server relays only within its release](upgraded-server-relays-to-an-old-one.md), but an old one asks any. The scripts of 0.3.0 stop at a part
that their page has no place for. Those of 0.4.0 go on, but look for `trust`, so by their code a filtered pick lost its warning.

Fix: While releases are mixed, a page that 0.3.0 relays gets 503, and that node then makes its own. Pages carry `trust` again.

A node of 0.3.0 may still answer 500 for a campaign that was submitted to an upgraded node. It answers as its release does.

Test: `tests/service/web/test_old_nodes.py`.

Cost: During an upgrade, a node of 0.3.0 follows the log of a campaign whose page it shows.

Since 0.6.0 [one release runs at a time](../one-release-at-a-time.md), so what served only two releases at once is gone, with its tests and scripts.

# During an upgrade, an upgraded server has uploads read and pages made by the old release

Kind: wrong answer. Status: fixed.

Found in tests of the operator's tools, in unreleased code, with one node of three upgraded from 0.4.0. A vendor's file with rows marked `Removed` was sent to that node,
for eight campaigns of this release. Five bought those rows, and saved that wiring under the vendor's name. In a browser, that node's page of two campaigns in four
stopped with a script's error. It listed no front, and typing a filter left the pick as it was.

Cause: evaluations of up to 16 KiB and pages were passed to the campaign's home or mirror, whatever that ran. An old one reads files with its own bugs, and
its pages lack fields that this release's scripts need.

Fix: homes and mirrors are chosen among the servers of the same release. That replaces the [exception for one route](upgraded-server-relays-an-old-404.md).

Test: `tests/service/core/test_upgrade.py`, and `python -m validation.relaying_in_an_upgrade` on real nodes.

Cost: during an upgrade, an upgraded server follows the log of an old campaign that it is asked about. A node that has yet to be upgraded still answers as its release does.

Since 0.6.0 [one release runs at a time](../one-release-at-a-time.md), so what served only two releases at once is gone, with its tests and scripts.

# A backup of a deposed leader's disk gives positions again

Kind: wrong answer. Status: fixed.

A backup of a deposed leader's disk holds writes that were never committed, at positions that the cluster went on to give to others.
The restored cluster then gives another front for an `upto` that a client had seen, where it should answer 409, and `after` skips those results.

Found in tests of the operator's tools, in unreleased code. Under load, two of three nodes were killed, then the leader, and the two carried on.
The cluster restored from the leader's disk had five results at position 329 that had been saved at 411, and counted 636 up to there, not 631.
One restored from another node's disk matched result for result.

`_Replay` in `service/deploy/salvage.py` applies the whole log, and the restore's jump begins only after the last of it.

Fix: A [cursor](../cursors.md) names its prefix by a digest, and is refused here, as `after` and as `upto`. Our clients use it. The rest of this page is about bare positions.

Tests: `tests/service/node/test_forks.py`, and for bare positions `tests/service/node/test_backups_of_disks.py`.

It is mended for a leader that lives long enough to step down, which takes about 2 s. Its node then notes how far it had committed
(`service/node/supervise/deposed.py`), and a restore keeps the later writes but gives them new positions. That costs four status calls a second.

They are still reused for a leader that dies sooner, and for a follower of five that was cut off with its leader. The log's own commit mark cannot
decide it: the mark is written with the next entry, so after a plain crash it lags results that were acknowledged, which must keep their positions.
The two histories leave the same bytes on this disk. Any other node's disk of a later term tells them apart, and is what the docs say to restore.

Two more ways fail. New positions for all that follows the commit mark would move acknowledged results after every plain crash. Acknowledging only once that mark is on disk
doubles each commit's time, and still leaves a third node's disk with the entry and without the mark.

Since 0.7.0 such a bare position is [refused](bare-position-skips-results.md).

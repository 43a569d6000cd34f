# After a wrong `cluster trust`, a deposed leader's last writes take positions that were given out

Kind: wrong answer. Status: fixed.

Found in tests of the new recovery, on real servers under load, in two runs of four. A leader lost its followers with a batch in its log. Those two went on, and saved other
results. Then one was lost, the other came back on an old disk, and the operator vouched for it beside the first leader. The batch committed at position 293, which clients
had read past. They had seen the same result at 308.

Cause: The newest log is taken whole, and positions jump only after its end.

Positions cannot be mended. With a sound disk, the same log can end in writes that were confirmed to a client, whose commit the nodes in sight never noted. Those must keep their positions,
and nothing in sight tells the two cases apart. It needs an operator's wrong word, or two old disks among four of five.

Fix: A [cursor](../cursors.md) names its prefix by a digest, and is refused here. Our clients use it. A bare position keeps this limit.

Test: `tests/service/node/test_forks.py`.

Since 0.7.0 such a bare position is [refused](bare-position-skips-results.md).

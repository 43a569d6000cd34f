# A campaign of quick screens starved every other team

Kind: broken promise. Status: fixed.

Found in a rehearsal of the whole job, where two teams of ten had 65% of the cores. On one real agent it was worse: after a minute, team 01 had used
150 core-seconds, and the other nine 0.4 to 10 each. The benchmarks had missed it, since their ten campaigns are alike.

Cause: Two rules that favour short tasks ignored who had had more.

1. A [batch](../held-asks.md#frames) of quick screens may overfill the pool, and slower campaigns have no batches. So the pool never had room for them.
2. A campaign left far longer tasks out of the backlog, expecting to pass them. So it refilled the backlog before a slower one saw any lack, and that one was never asked.

Once all the others were far behind, its time even counted as [spare](../spare-time.md), and so it never caught up with anyone.

Fix: A campaign that finds no room, in the pool or in the backlog, holds back those that have had more. Only a richer campaign's long tasks are left out of the backlog.
The test still failed with only the pool mended, and with that and the last rule.

Also tried: charging for time, and forgiving no debt, while any poorer campaign has tasks. It passed the test too, but tasks stayed up to a third longer on the worker.

Test: `tests/service/core/test_sharing.py`.

Cost: None seen. In virtual time, ten teams whose screens differ 25-fold keep the cores 99.5% busy.

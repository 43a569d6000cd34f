# A node that falls back on the leader's copy can make the leader's file grow until campaigns stop

Kind: hang. Status: fixed.

Found by the project's own journal. It stopped five campaigns on real machines, before fetching was built.

Cause: etcd frees no page while it sends a copy, and the log may outrun the member meanwhile. After eight tries a node took the copy, however long that lasted.

Fix: Damaged fetches and peers of 0.3.0 do not lead to the copy any more. While a node receives one, it asks the leader how full its store is. At 75% of the quota it gives the copy up and
fetches, however many tries came before. That is 10% short of where results are refused, or 48 s of peak load with the default quota.

Wrong guess: that the copy needs a limit of time. It harms nobody while there is room, and a limit would keep a slow node out for no gain.

Cost: A node that only a copy can bring back, and whose copy does not fit, stays out until the load falls. A copy that the majority needs is never given up.

Test: `tests/service/node/test_fetching_faults.py` and `test_decide.py`. Peak load on separate machines was not run again.

# A rebooted node stays out while the peer that answers first has a damaged log

Kind: hang. Status: fixed.

Found in tests of the core, on three real nodes. One bit changed in the Raft log of the running leader, and the third node answered up to 50 ms late. A rebooted node
fetched that log 107 times, and served after 43 s. Without the bit it took 3 s.

Cause: The log always came from the peer that confirmed first. Nothing reads a running member's log, so that peer never learnt of its damage, and nothing made the node ask another.

Fix: After a log that would not do, the node takes the next from another peer that has just listed its store.

Cost: None.

Test: `tests/service/node/test_fetching_faults.py`.

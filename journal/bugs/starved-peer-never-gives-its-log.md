# A rebooted node never gets a log from starved peers

Kind: hang. Status: fixed.

Found in development: on four overloaded cores, a rebooted node spent 165 s in `Inherit`. That run's logs are gone, so this is its likely cause.
It was reproduced on three real nodes, with a log of 157,406 records and 16 busy loops on the core of the two peers' supervisors.
The node logged "did not give its log" every 20 s, and was no further after 100 s.

Cause: A peer read up to 16 MiB of its log before it sent a byte. Here that took 1.8 s of processor time, and so 30 s. The node gave up after 10 s of silence, and asked from the start again.
The abandoned reads went on, so each try was slower than the last.

Fix: A peer gives what it has read after 3.3 s, and the node asks on from there. The same node then voted after 36 s.

Two more timeouts were of this kind. Both were found by reading, and neither was reproduced on starved nodes.

| Timeout | Fix |
| --- | --- |
| A peer lists its store before it sends a byte, in 0.3 s of processor time for 100,000 entries. The node waited 20 s. | A list is of one commit, and cannot be cut up. So the peer sends a byte every 3.3 s, if it has read on. A stuck disk still times out. |
| A member that had not caught up in 60 s had its whole store fetched again. | Until it first serves, its threads' waits for a processor do not count, up to 600 s. |

Cost: A starved node replaces a store that never catches up as much as 600 s later. A peer that reads its log more slowly than that grows still never ends it.

Test: `tests/service/node/test_starved_nodes.py`.

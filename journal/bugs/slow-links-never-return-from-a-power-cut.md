# Behind slow links, a cluster never returns from a loss of power

Kind: hang. Status: fixed.

Found in tests of the nodes. At 4 Mbit/s, two nodes asked for a log that takes 14 s to cross, gave up after 10 s, and began again, for as long as they were watched.

Cause: Every transfer had a deadline on the whole answer. A node that passed one on for another also held it back until it had all of it.

Fix: `Remote.fetch` times only silence, for logs, lists, values and backups alike, and a node passes an answer on as it comes. One deadline on the whole stays: a slow helper's piece goes to the peer that leads the round.
Halving the request after a timeout was not tried, as a list of the store cannot be halved.

Cost: A peer that leads a round and trickles is waited for, where another might have been quicker.

Test: `tests/service/node/test_slow_links.py`.

# A new breeder and its readers each opened the log

Kind: a wait. Status: fixed.

Found in the nodes' logs of the whole job, with the leader's loss of power. Its two campaigns had new owners after 1.2 and 1.6 s, but those caught up only 5.8 and 5 s later, at 68,000 and 44,000 results.

**We guessed wrong** that the search was slow to load. Over the same log, a successor's own process needs 0.7 s to load its segments and hear the rest.

Cause: The server tallies the log from its last checkpoint, which takes 0.7 s and 15 reads for 48,000 real results here, and about twice that on those nodes. Readers are sent to the new home at once, but could not use the breeder's view until it had caught up.
So one event loop did it all twice. For a campaign with orders, the readers' view then [read the whole log twice more](../fronts-at-costs-to-pay.md).

Fix: A successor that begins at segments takes the view that its server's readers have. If that server was a mirror, nothing is opened at all.

The first version lost the log. A view that an earlier breeder had left to the readers still had its index, by which a breeder tells that it must begin at the start. So it loaded no segments, and heard only what was new.
A test of extending a long campaign showed it. A view now drops its index as it is left.

Tests: `test_a_successor_and_its_readers_open_the_log_only_once` and `test_an_extension_of_a_long_log_begins_at_its_segments` in `tests/service/core/test_segments.py`.

Cost: None is known. The gain has not been timed on separate machines.

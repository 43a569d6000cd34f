# The list does not count the results of a queued campaign

Kind: wrong answer. Status: fixed.

Tests of the core under faults found it by reading, and showed it on a real node with no fault. With 34
campaigns on one server, a design was scored in the last, which was `queued`. Its status then counted one
result, and the list none, for as long as it waited. This breaks `fresh_reads`, which lets the list lag only
while a home server does not answer.

The cause: `Relay.statuses` in `service/api/relay.py` asks for exact counts only if the state is `running`.
A `queued` campaign's come from its breeder's notes, and it has none.

The fix: a queued campaign whose log is not empty is counted as a running one is. It costs a list one small read for each queued campaign.

The test is in `tests/service/api/test_lists_and_keys.py`.

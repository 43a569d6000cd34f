# A node's wrong clock ended a search after 18 s of its 45 minutes

Kind: wrong answer. Status: fixed.

Found in tests of clients' histories. A node whose clock was an hour ahead took a campaign over, and ended it as `done`, with 573 of 100,000
evaluations. A `close` of 2 s at that node refused evaluations elsewhere for an hour.

Cause: The time used was one machine's wall clock less another's. A closing was stored as a Unix time.

Fix: The breeder's notes count the time used, each owner adding its own by the monotonic clock. The status gives that as `ran_s`, and the progress
line shows it. A closing is stored as a length. Each server times it from when it made it, found it at its start, or first refused an evaluation,
and the first whose time is up reopens the campaign. Timing it only from a refusal was rejected: a closing given up yesterday would refuse today.

Test: `tests/service/core/test_search_limits.py` and `test_closing.py`, with clocks an hour ahead and behind.

Cost: Time in which no server runs the search, as during a takeover or with all nodes down, no longer counts toward `max_minutes`: only wall clocks
could measure it. A search that waits for workers writes its notes every 10 s. If the closing server dies, the closing's time starts again.
A closing made by 0.6.0 ends at the upgrade; `archive` still refuses a copy that lacks a result.

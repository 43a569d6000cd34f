# A confirmed check of a proposal's counts was dropped when clocks differed

Kind: loss. Status: fixed.

Found in tests of clients' histories. A vendor's list was scored without counts at a node whose clock was an hour ahead, and then with them
at another. The answer said "Counts checked", but nothing was written. The settled pick cost 1,025,200, where the list cost 904,000 and was faster.

Cause: A name's note was written only if this server's wall clock was past the stored `scored_at`. A commit whose guard failed was also taken for
a success, so one of two simultaneous requests could lose its check. "Newest first" compared the same clocks, as did the lists of campaigns and tokens.

Fix: The note is always written, and read and tried again until it lands. It holds the store's revision, which orders the list and keeps two notes
from being alike. Campaigns and tokens are listed by the revision of their creation. `max(now, stored + a tick)` was rejected: it orders
one name's notes, but not two wirings. Ruff's TID251 now refuses a reading of the wall clock in `src/` outside `wall_clock.timestamp`.

Test: `tests/service/api/test_wall_clocks.py`. The history's checker now holds the list against the order of the requests, not against `scored_at`.

Cost: The same reads and one commit, unless requests collide. A note is about 15 bytes longer. Older notes keep their order, after all new ones.

# A voter that hangs just after a slow spell holds a server up for a minute

Kind: hang. Status: fixed.

Found in tests of the store's fixes. On three real nodes, every etcd was stopped three times for 4 s, and one node was then paused. Another node's server, which had a majority,
took 16 to 28 s to answer a health check, in four tries of six. In a model of five members, two that hung stopped saving for 57 s after answers of 5 s, and for 110 s after answers of 15 s. No release had this.

Cause: the next voter is asked once the first has taken four times the slowest recent answer, and the third after twice that. The fixed limit of 6 s had also ended that wait,
until [the limit followed the answers](saving-stops-on-starved-machines.md). The slowest answer fades only with further answers, and every call was waiting.

Fix: a server that waits for a voter goes on renewing its list of the voters. If a list comes quickly, the machines are not busy, and the next voter is asked. The model then stops for 6 s and 10 s, and the real servers answered within 4.1 s in five tries of five.

A wrong guess was to go by the latest answer of the member in use. The calls that wait are those whose answers were slow.

Cost: on idle machines with slow disks, a voter that takes over 2 s may be joined by another. A member in use that hangs is still noticed up to 6 s later than its slowest recent answer took.

Test: `test_voters_that_hang_after_a_slow_spell_are_soon_passed_over` in `tests/store/test_overload.py`.

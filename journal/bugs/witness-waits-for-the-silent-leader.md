# A call that met an election waited 6 s for the old leader

Kind: a wait. Status: fixed.

Found by stopping the leader's node under load, with its connections left open. Saving resumed within 2 s, but one live server answered no status for over 6 s. It recurred once in six more stops, and a dump of that server's tasks showed the place.
A loop of bare reads and commits never showed it, in three stops with twelve callers of each kind.

Cause: Every answer needs a second voter's copy. If one voter is late the next is asked, but each only once. During an election the live voters refuse at once, with "no leader". The only call left was then the one to the silent leader, and it ran to its limit of 6 s.
A view is refreshed by one call at a time, so the campaign's readers and its breeder all waited behind that one. The same call confirms commits, so it could hold a partition too.

It may be the cause of the 13 s for which a campaign [once saved nothing](read-waits-for-a-dead-node.md), but that run's logs were not kept.

Fix: While any voter has yet to answer its first call, those that have failed are asked again every 0.25 s.

Test: `tests/store/test_witnesses.py`, with three and five voters, fails without the fix.
Then the leader of three nodes was stopped eight more times under load. No call to the store took over 3 s, no campaign paused for over 1.6 s, and the slowest read took 3.3 s. One lane of the load paused for 4.4 s. A fault that came once in six stops could have missed all eight, so the test is the better evidence.

Cost: While a voter is silent and the others refuse, each such call makes four small calls a second to each of those.

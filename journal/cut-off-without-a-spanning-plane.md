# Cut-offs when no plane touches every server

A profile of a heavy campaign's candidates had one wiring spend 25.9 s of its 27.0 s on finding which
switches cut GPUs off. Its planes each touch only some of the servers, and overlap so that any two
servers share one. A count of peers could then clear few of its leaves, and the rest fell back to
rebuilding the components without it.

The guess behind that fallback was that such wirings are rare enough not to matter. They are rare
(1 of 52 in that profile, 1 of 400 random draws elsewhere), but that one was a third of the profile's
whole time.

A switch that does not split its component only takes that component away from the servers that
have no other switch in it. Whether such a server still reaches all others depends on the server and
the component, and not on the switch. So one union of bit sets for each doubtful server settles every
switch at once. The same wiring takes 0.12 s, and the answers still equal failing every switch in turn
on the 1,600 random graphs of `tests/fabric/test_reach.py`.

# A server forgot a worker that had two links to it

Kind: a hang. Status: fixed.

Found by a model acting as a tester of 0.8.0. A worker dials the address that `init` gave and the server's own, and closes the first once it hears the second. After a few resets a new campaign waited for a worker while one was connected.

**Cause.** The hub kept one connection for each worker. If the one that was about to close had said hello last, its end deleted the entry, and an idle worker sends nothing that would restore it. Nodes run the same hub, and had the fault wherever two addresses lead to one server.

**Fix.** The hub keeps all of a worker's open connections, and falls back to the newest. Whenever it changes to another it sends the routes, since only the present one is told of changes.

**Test.** `tests/service/core/test_two_links.py`.

**Cost.** One more message of routes at each such change.

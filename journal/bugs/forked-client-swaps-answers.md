# Forked processes that share a client get each other's answers

Kind: wrong answer. Status: fixed.

A script that uses a `Client`, and then scores designs with it in a `multiprocessing.Pool`, gets other designs' results, with no error.
Forking is that pool's default on Linux up to Python 3.13. The docs do not warn of it, and nothing that the service saves is wrong.

Found in tests of clients, on a cluster of three nodes. The script read `campaign.front()`, and four children called
`campaign.score(member.design, "fine")` for 40 members. In three runs, 9, 11 and 12 of the answers had another member's key, and nearly all the
other calls raised msgspec's `ValidationError`. With a new `Client` in each child, all 40 were right.

The cause is `Transport` in `cli/client/transport.py`. The children inherit its open connection, all write to it, and each reads
whichever answer comes next.

The fix: `Transport` keeps its connections by process id, so a child opens its own. It costs a connection for each child.

The test is `tests/cli/test_forked_client.py`. It shows the shared connection, since the swap itself depends on timing.

# A role that damage hides is lost by each node that fetches from there

Kind: loss. Status: fixed.

A lead from tests of servers and workers, shown on real nodes. One bit changed in the count of a store's roles, and a rebooted node came back with one role of three.
Roles record nodes' names and keys, and removals in a full store.

Cause: The small tables came from one peer. They were checked for garbled entries, but not for missing ones.

Fix: A fetch takes the roles of all peers that answer. None is ever deleted, and adding one twice does nothing.

Cost: None. The damaged node itself lacks those roles until it next fetches.

Test: `tests/service/node/test_unchecked_fetches.py`.

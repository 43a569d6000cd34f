# A stored score is refused if its wiring was saved under another design

Kind: broken promise. Status: fixed.

Found in tests of the core, on three real nodes. A cable list got the score of a wiring that was first saved with its rows in another order. The same request then got 503 while
no worker was connected, and 507 in a full store. The list that had been saved got its score both times.

Cause: A server finds a result by its design, and leaves the key of any other design to a worker. It worked the key out itself
[only for an archived or outdated campaign](saved-list-refused-after-upgrade.md).

Fix: It also does so before refusing for want of a worker, or of room.

Cost: Those refusals take as long as building the wiring does. With no worker, the score comes after the wait of 5 s for one. A list over 8 KiB that was never stored is still refused by a full store.

Test: `tests/service/api/test_stored_scores.py` and `tests/cli/test_room.py`. `python -m validation.stored_scores` shows it on real nodes.

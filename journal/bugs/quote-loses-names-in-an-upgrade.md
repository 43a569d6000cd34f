# A new quote that is made during an upgrade can lose the earlier quote's names

Kind: loss. Status: fixed.

Found in tests of the nodes' last fixes, once, in `python -m validation.history --upgrade-from` with seed 32. A new quote listed nine inherited proposals,
and a second later the four oldest names were gone, on every server and after the upgrade too.

Cause: Release 0.4.0 copies names in the request, newest first, and a repeat of the request finishes that. [This release](new-quote-waits-for-every-name.md) leaves it to the breeder.
A node of 0.4.0 was stopped after five names, and an upgraded server answered the repeat without copying any. It [showed the rest](queued-quote-shows-no-names.md) from the earlier campaign
until the first phase ended, which the old breeder did without copying them either.

The other direction had the same fault. A server of 0.4.0 takes a new quote's names for copied, when it lists them, makes a quote of that quote or deletes the earlier campaign.

Fix: A submission or its repeat copies the names before it answers, if the campaign is of another release or a server of another release is running.
A campaign of 0.4.0 shows only the names that it holds.

Wrong guess: That the old breeder wrote something that was taken for the mark of copied names.

Test: `tests/service/core/test_names_in_an_upgrade.py`. `validation/names_in_an_upgrade.py`, which needs 0.4.0's command, showed it on three nodes and passes.

Cost: During an upgrade, the answer to `submit --from` waits for one commit for each 126 names.

Since 0.6.0 [one release runs at a time](../one-release-at-a-time.md), so what served only two releases at once is gone, with its tests and scripts.

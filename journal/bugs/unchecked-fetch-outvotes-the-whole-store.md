# What a node fetched from one peer alone could outvote the whole store

Kind: loss. Status: fixed.

Leads of tests of nodes, shown on real nodes. All lost power, one store was empty, and a key had changed on the node with the newest log. The third had that write in its log, but not yet
in its store. The empty node copied the changed key, and the third gave its whole store up.

Cause: Only the leader's own copy was marked as no witness. A fetch was taken to be checked, even where no second store could check it: past the end of the witness's store,
under `trust`, from peers of 0.3.0, or when the peers' stores were themselves marked. That is also how a marked node lost its mark in an outage.

Fix: Each such fetch marks its draft, and the mark goes with it into place. The store outvotes no other until all of it has been compared.

Cost: Such a node reads its whole store once more when it serves. If it must fetch again before that is done, it fetches everything.

Test: `tests/service/node/test_unchecked_fetches.py`. The peers that stand for 0.3.0 there are today's, and offer only their whole file.

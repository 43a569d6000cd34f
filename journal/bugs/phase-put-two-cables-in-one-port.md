# A phase's export of a vendor's list put two cables in one port

Kind: wrong answer. Status: fixed.

Found in tests of clients. The list named split ports as we do, in another order, and a spine waited for the second phase. `spine1:swp7s0` had two cables in the first.

Cause: whether a name was ours was guessed port by port, so one switch got both numberings.

Fix: that is decided for a whole switch. With a list's names, each cage of a waiting switch takes a free cage among those names, if there is one.
If the list spreads the first phase over every cage, it takes free lanes, beside the same medium where it can.

Test: `test_a_waiting_switchs_cables_take_free_cages_among_those_that_a_list_names` in `tests/fabric/test_growth.py`. It fails on 0.6.0.

Cost: none.

# A cancelled campaign is said to be reading its results, or trying tasks again

Kind: wrong answer. Status: fixed.

Found in tests of servers and workers. A campaign that was cancelled while its breeder read the log went on saying "reading its results" until it was repacked, 1.7 s later.
In the simulation, one that was cancelled while workers handed its tasks back kept the message that they were being tried again.

Cause: The notes had one message for what lasts and for what is true only of a running campaign. Only repacking took two of the latter out.

Fix: The latter have a field of their own, `meanwhile`, which a status shows only while the campaign runs.

Test: `tests/service/core/test_takeover.py` and `tests/service/core/test_setbacks.py`.

Cost: An optional field in the notes. During an upgrade, an old node that answers for a new campaign does not show those messages.

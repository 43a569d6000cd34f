# An era that a node does not remember hides a fork

Kind: loss. Status: fixed.

Found from reading the code against [the rule of proof](../proof-before-a-fetch.md). If power failed between a wrong `trust` and its record, and all three nodes then returned, the holder of the lost writes took the new era's log for the newest.
And a node that had lost its `member.json` took a [rival era](second-trust-reuses-an-era.md) for its own. Both fetched over the only copy.

Cause: Forks were judged by the eras that nodes remembered, and a member takes entries before its node has remembered anything.

Fix: A stopped node whose log is of an era that it does not remember reads the record from its store and log, or else the era's start. It does so too if its memory may be of another disk.
It goes on only if each of its eras is shown to be the others'.

Cost: Such a node reads its whole store once more.

Tests: `test_a_wrong_trust_deletes_no_copy_if_power_fails_before_its_record` and the two before it, in `tests/service/node/test_eras.py`.

# A mapping of 0.6.0 can hide a slower part or fewer lanes

Kind: wrong answer. Status: open.

Found by the tester of [the fix for new mappings](questions-vanish-from-a-mapping.md). A sheet says 400G, and its `Part number` names a 200G cable. If 0.6.0 imported it with no campaign, it is still scored at 400G unasked.
So is one with a `num_lanes` of 2, or with only bare numbers under half the speed beneath an unknown title.

Cause: 0.6.0 wrote such labels under `skip_columns` by itself, just as it wrote a user's answer. And a confirmed mapping is applied with no list of words.

Tried: Lanes of the form `2x`, and speeds by their unit, title or size, are now asked about under such a mapping. Doubting every skipped label would refuse the answers that users gave, and doubting every number [refused sound files](a-vlan-refuses-a-confirmed-mapping.md).

With `file: old` in the mapping, `import` keeps its answers and asks about all of these. That is the upgrade step.

Test: An expected failure in `tests/importing/test_unasked_answers.py`, and a test of the upgrade step.

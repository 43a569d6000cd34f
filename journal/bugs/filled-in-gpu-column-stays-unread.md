# A mapping overruled a column of GPUs or ranks in silence

Kind: wrong answer. Status: fixed.

Found in tests of clients. A first revision had `GPU` blank, and the second filled it in. It was scored at 0.6825 s in place of 0.8500 s, with its counts checked.

Cause: `import` had settled `hosts` and `nics` by names, unasked, and a mapping always beat a column. A revision dropped them only if the column's title was new. Mappings that users wrote did the same.
This and the bugs of [lanes](second-import-never-asks-about-lanes.md) and [lost questions](questions-vanish-from-a-mapping.md) share a cause: what `import` had written by itself counted as the user's answer.

Fix: Every reading holds the mapping against the stated columns. If they differ it asks, and proposes what the column says. To overrule a column, the user skips it.

Test: `tests/importing/test_unasked_answers.py`.

Cost: A mapping that overruled a column on purpose must now skip it.

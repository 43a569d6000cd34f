# A breakout into four was taken for a link's lanes

Kind: wrong answer. Status: fixed.

Found in tests of [an earlier fix](lower-speed-in-other-spellings.md). Beside a `Speed` of 400G, `import` read these as 400G unasked: `QSFP-DD to 4x100G QSFP28 breakout`, `breakout (4x100G)`, and `Yes (4x100G)` under `Breakout`.

Cause: Brackets or a module's name were enough to take `4x100G` for lanes, whatever else the cell said.

Fix: Brackets count only beside the whole speed, as in `400G (4x100G)`. Neither counts if the cell or its title speaks of a split, or the cell names a module of one branch's speed.

Tests of that fix found `400G QSFP-DD to 2xQSFP56`, `800G OSFP to 4xQSFP112` and `400G OSFP - 4x100G QSFP56` still unasked, since only a multiple of a speed was looked for, and only after some words.
Now a multiple of a module counts by that module's speed, and by its share of what the plug before it carries. A multiple between two plugs is a split in any language.
The next check found `1:4` under `Breakout`, `400G 1:4 breakout` and `400G to 2xQSFP112` unasked. A ratio beside a word for a split now divides the cell's speed, and is asked about if the cell has none.
That left `yes`, `4` or a part number under `Breakout`, and `to 4 QSFP28`. Now any cell with no speed is asked about under such a title, as under one of lanes.
Its tests found that this refused a list whose `Breakout` column says `no` or `n/a` throughout, even under a mapping of 0.6.0, and took `SR-8 OSFP` for eight plugs. Both are read again. The next check found that this in turn hid `NDR-2xQSFP56`, which is asked about again. A `1` is still asked about, since it may mean yes.

Test: `tests/importing/test_unasked_answers.py`.

Cost: A part that only says that it can be split raises a question. `400G DR4, 4x100G` raises none, since that describes an ordinary 400G module and agrees with its row.

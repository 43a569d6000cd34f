# A breakout into four was taken for a link's lanes

Kind: wrong answer. Status: fixed.

Found by the tester of [an earlier fix](lower-speed-in-other-spellings.md). Beside a `Speed` of 400G, `import` read these as 400G unasked: `QSFP-DD to 4x100G QSFP28 breakout`, `breakout (4x100G)`, and `Yes (4x100G)` under `Breakout`.

Cause: Brackets or a module's name were enough to take `4x100G` for lanes, whatever else the cell said.

Fix: Brackets count only beside the whole speed, as in `400G (4x100G)`. Neither counts if the cell or its title speaks of a split, or the cell names a module of one branch's speed.

Test: `tests/importing/test_unasked_answers.py`.

Cost: A part that only says that it can be split raises a question. `400G DR4, 4x100G` raises none, since that describes an ordinary 400G module and agrees with its row.

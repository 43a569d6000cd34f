# A column of lower speeds raised no question if its numbers were bare

Kind: wrong answer. Status: fixed.

Found in tests of clients. `Oper speed (Gbps)` of 200 beside `Speed` of 400G was scored at 400G. Nor did `link_width`, `LinkWidthActive` or a `Breakout` of 2x200G raise anything.

Cause: Bare numbers were looked at only in a revision, under a title whose every word was known. The pattern for lanes did not split such titles into words. `2x200G` was read as 400G alone.

Fix: A column may hold speeds if its title has a unit, or all its numbers are usual speeds. Neither needs a word. Titles of lanes are split as all others are.
Two times a lower speed is asked about anywhere, and so is any other multiple, unless it stands in brackets or in a part's name. There `4x100G` is taken for lanes, [if nothing speaks of a split](breakout-is-taken-for-lanes.md).

Test: `tests/importing/test_unasked_answers.py`.

Cost: A column of other numbers that all look like speeds, such as prices of 100 and 200, raises a needless question, [unless its title has another unit](a-vlan-refuses-a-confirmed-mapping.md).

# A vague name with no ports was bought as one spine

Kind: wrong answer. Status: fixed.

Found during work on the readers, with fresh spellings of old finds. `spine1〜4`, `spine 1 bis 4`, `Spine-Ebene`, `no spine` and `spine4†` were each one switch.

Cause: Any name with `spine` in it was trusted, unless a list of English signs and words objected.

Fix: Without ports, a name must be formed as its peers' are or, if it is the only spine, as the leaves' are: no further numbers, signs or words.
A mark at a name's end counts as one at its start did.

Test: `word_for_a_free_port`, `several_spines_in_a_cell` and `mark_after_a_name` in `tests/importing/corpus/languages.py`.

Cost: A lone spine with an odd name and no ports needs `switches`. One that is just called `spine` is still one switch.

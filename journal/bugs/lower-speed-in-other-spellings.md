# A column of lower speeds raised no question in some spellings

Kind: wrong answer. Status: fixed.

Found in tests of [an earlier fix](lower-speed-in-a-column-is-not-asked.md). Beside a `Speed` of 400G, these were scored at 400G unasked: `200,000` as a spreadsheet groups it, bits a second, `212.5` under `Oper (Gbps)`, `200Gx2`, `4x100G mode`, and `2x` under `LINKWIDTH` or under a mapping of 0.6.0.
In a revision, the question could quote a harmless row of 425 and no slower one.

Cause: A doubt needed a number that could be read with certainty, or a title of known words. The question quoted the last row that differed.

Fix: A doubt needs only a possible reading. A unit per second in the title is enough, and so is a cell of the form `2x`. The question quotes the row that falls shortest.

Test: `tests/importing/test_unasked_answers.py`.

Cost: Any unread column with a cell `2x` raises a question.

# A sound workbook with bands or a filter is refused, and a filter hides that rows are struck out

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files, which read sound workbooks before and after styles were read at all.

A sheet with every other row shaded was refused, with the advice to leave out half its cables, if a heading or a management row stood among its
first 16 rows. So was a coloured sheet that was filtered to one spine. Rows whose devices were struck out were bought if a filter hid them
and another of their cells was plain.

Cause: bands were looked for only in the first coloured cables, where a row that is no cable breaks the pattern. And a row that a filter hid lost all its looks.

Fix: bands count anywhere, and such a row loses only the look `hidden`. Tests: the three about bands and filters in tests/importing/corpus/asides.py.

Cost: more sheets count as banded, and [no colour is asked about in those](some-marks-of-removed-rows-are-missed.md).

# Ports that became dates pass in CSV

Kind: broken promise. Status: fixed.

Found in tests of vendors' files. `1/3` was saved as `3-Jan`.

The cause: only a workbook's typed dates were known.

The fix: a port that is spelt like a date, or is a date's serial number, is refused.

The test is `ports_that_became_dates` in `tests/importing/corpus/spellings.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.

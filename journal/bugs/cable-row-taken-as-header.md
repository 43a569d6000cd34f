# A sheet's first cable is taken for its header

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. A sheet that began `leaf01, swp33, spine01, swp1` lost that cable.

The cause: titles were compared without their digits, and a later row with ports was preferred.

The fix: a title has no number but 1 or 2 and does not recur in the rows. Rows under no header are held against the
known devices.

The test is `sheet_with_no_known_header` in `tests/importing/corpus/spellings.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.

# A quantity under another name is ignored

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. 4 under `Anzahl` or `LAG members` was one cable.

The cause: quantities were known by a list of titles.

The fix: on a row without ports, a number under an unknown title is asked about, and the mapping has `quantity`.

The test is `quantity_under_another_name` in `tests/importing/corpus/spellings.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.

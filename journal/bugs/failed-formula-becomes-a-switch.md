# A failed formula's mark is bought as a switch

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. `#N/A` in a plain list and `#NV` in a sheet each became a spine.

The cause: only English marks were known, and only in vendors' files.

The fix: plain lists go through the same reader, which knows a mark by its form.

The test is `failed_formula` in `tests/importing/corpus/spellings.py`. [Reading on evidence](../reading-on-evidence.md)
has the design, its costs and the wrong guesses.

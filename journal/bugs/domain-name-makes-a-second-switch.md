# A switch with and without its domain is bought twice

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. `spine01` and `spine01.hall2.example.net` were two spines.

The cause: respellings were sought only in punctuation and zeros.

The fix: a name with one domain of two or more labels takes the short name, with a note. Any other name that holds
another's is asked about.

The test is `domain_on_some_rows` in `tests/importing/corpus/spellings.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.

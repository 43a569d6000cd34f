# One name on a port of every switch is bought as a switch

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. Each switch listed an `Aggregation Node`.

The cause: any device with over 8 links passed.

The fix: a switch must be named and cabled like its peers.

The test is `word_in_place_of_a_switch` in `tests/importing/corpus/spellings.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.

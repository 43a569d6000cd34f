# A word for a free port is bought as a switch

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. `not used`, `TBD`, `0` and `Subtotal` each became a spine.

The cause: such words were a short list, and all else was a switch.

The fix: known words leave the row out, and any other must be named and cabled like a switch.

The test is `free_ports` in `tests/importing/corpus/spellings.py`, with `word_in_place_of_a_switch`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.

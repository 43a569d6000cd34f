# A lane's or a bundle's speed is taken for the link's

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. `Lane speed`, `Total bandwidth`, and NDR beside a width of 2x were misread.

The cause: any title with the word speed was the link's.

The fix: a title with other words is asked about, and so is a width that may change the speed.

The test is `speed_of_a_lane_or_a_bundle` in `tests/importing/corpus/spellings.py`, and the case "half a port" in
`tests/importing/corpus/odd_files.py`. [Reading on evidence](../reading-on-evidence.md) has the design, its costs and the
wrong guesses.

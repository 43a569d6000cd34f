# A list that has lost rows is priced too low

Kind: wrong answer. Status: open.

Found by the project's own journal. A missing link between switches was never seen.

The cause: nothing compared a switch with its like.

What was tried: a lost, repeated or moved row is named where like switches share their neighbours, as are a GPU with
fewer cables and a gap in the spines' numbers. A usual degree alone was tried, and refused sound random graphs. A title or
footnote that counts more spines, uplinks per leaf or cables is asked about too. Gaps among a leaf's ports are no evidence, since
sound files have them, and the campaign does not say how many spines a vendor offers. What stays open is a loss that leaves a regular wiring, such as all the last spine's rows: that file is also the sound file
of a smaller fabric.

The test is `lost_row` in `tests/fabric/test_any_spelling.py` for what is fixed, and
`test_the_last_spines_rows_are_missed` in `tests/fabric/test_odd_files.py` for what is open. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.

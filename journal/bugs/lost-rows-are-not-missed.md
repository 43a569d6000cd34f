# A list that has lost rows is priced too low

Kind: wrong answer. Status: open.

Found by the project's own journal. A missing link between switches was never seen.

The cause: nothing compared a switch with its like.

What was tried: a lost, repeated or moved row is named where like switches share their neighbours, as is a GPU with
fewer cables. A usual degree alone was tried, and refused sound random graphs. Where a loss leaves a regular wiring, these traces of it are asked about:

- Gaps in the spines' numbers, also at the start or between just two.
- A title, footnote or bill that counts more spines, uplinks per leaf or cables. A lone number in any language counts if it is some spines' cables above the rows.
- A column that numbers the rows and skips some.
- Ports that every leaf skips among its uplinks. Sound files have such gaps, so they count only if the leaves are short of uplinks and skip no port among their hosts', and the spines take turns between the gaps or have no numbers.

What stays open is a loss with no trace, such as all the last spine's rows where they had each leaf's last ports. That file is, byte for byte, the sound file
of a smaller fabric, and the campaign does not say how many spines a vendor offers. So no reader can tell them apart.

The tests are `lost_row` in `tests/fabric/test_any_spelling.py` and those of `tests/fabric/test_other_languages.py` for what is fixed, and
`test_the_last_spines_rows_are_missed` in `tests/fabric/test_odd_files.py` for what is open. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.

Cost: an oversubscribed fabric that keeps ports free among its uplinks needs a mapping's `switches`, or rows that join those ports to `none`.

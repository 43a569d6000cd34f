# A table pasted twice, or a later set of spines, was bought

Kind: wrong answer. Status: fixed.

Found during work on the readers, and shown through `export`. Uplinks without ports that were pasted twice were doubled. A sheet, heading, column or colour
with as many further spines doubled the spines. A spine in bold or underlined was bought. A row `Spine, 4` in a table of three spines, a port `swp17+`, a bond with its cables'
summed speed, `je 2`, a foreign sentence that counts in words, and DOT's `color="black:black"` were passed over.

Cause: A mark set spines apart only if they were fewer than the rest. Nothing looked at the order of rows without ports. A row with one end was no remark.

Fix: Spines of the same leaves that are in sets are asked about, unless the sets are named as parts of one list. So is a later half that lacks the mark of the hosts' rows.
Rows without ports whose second half is their first are refused. Bold and underlining are looks, but only where whole spines have them, since they also part a list into groups.

Wrong guesses: Taking any title without English function words for foreign refused `Uplink schedule`. Taking any two equal sets for a status refused spines that are shaded in turn.

Test: `tests/importing/corpus/pairs.py`.

Cost: Two sheets such as `Sheet2` and `Sheet3`, or a column such as `Batch`, that halve the spines need a mapping. A vendor's two rounds of parallel rows must be sorted.

# A list that has lost rows is priced too low

Kind: wrong answer. Status: fixed.

Found by the project's own journal. A missing link between switches was never seen.

The cause: nothing compared a switch with its like.

What was tried: a lost, repeated or moved row is named where like switches share their neighbours, as is a GPU with
fewer cables. A usual degree alone was tried, and refused sound random graphs. Where a loss leaves a regular wiring, these traces of it are asked about:

- Gaps in the spines' numbers, also at the start or between just two.
- A title, footnote or bill that counts more spines, uplinks per leaf or cables. A lone number in any language counts if it is some spines' cables above the rows.
- A column that numbers the rows and skips some.
- Ports that every leaf skips among its uplinks. Sound files have such gaps, so they count only if the leaves are short of uplinks and skip no port among their hosts', and the spines take turns between the gaps or have no numbers.

That left a loss with no trace, such as all the last spine's rows. That file is, byte for byte, the sound file of a smaller fabric.

Fix: The counts come from outside the rows, in [an explicit reading](../explicit-reading.md). The user gives the quote's switches and links, and any difference blocks.
Until then the proposal is marked, and never recommended. The search for traces is deleted.

Test: `test_given_the_true_counts_a_file_yields_the_right_key_or_blocks` in `tests/importing/test_true_counts.py`, and `tests/cli/test_unchecked_counts.py`.

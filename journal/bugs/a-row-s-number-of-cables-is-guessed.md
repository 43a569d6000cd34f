# A row is taken for one cable where only its language or its order says otherwise

Kind: wrong answer. Status: fixed.

Found during work on the readers, and shown through `export`. These give another number of uplinks than was meant, with status 0:

| The file has | Why it stayed |
| --- | --- |
| A plain list's uplinks pasted twice, if the GPUs can still fill them | It is, byte for byte, what a loop over parallel links writes, and the format promises to read that. |
| A quantity in words that the reader does not know, in a part's name or in a title that is short or has only English letters | Telling `Kaksi kaapelia` from `Leaf uplinks shown below` takes a dictionary of every language. Asking about both was tried, and refused ordinary titles. |
| A bond whose name is like no bond's, if the leaves have a row for each host | The rows already give the leaves all the uplinks that they can fill, so nothing hints at more. |
| A range of labels such as `C101-C104` on a row with no ports | One cable's label has that form too, as in `R101-R104` for its racks. No fix was tried. |
| Several rows for one pair, each with a range such as `swp10 to swp11` under a title that is not read | Asking was tried, and refused labels that name one cable's two ports. |
| Two cables under `Uplink 1` and `Uplink 2`, with no third column | Those titles also name one cable's two ends. No fix was tried. |

What was tried: A DOT file's edges that are pasted twice are seen by their order in its text. The usual words for small numbers in the major European languages count, and so does a title
such as `All uplinks are bonded`. Above leaves that are short of uplinks, a port's name must be a known one or like the hosts' ports, even if those rows have none.

Fix: In [an explicit reading](../explicit-reading.md), a vendor's rows without ports are always asked how many links each is, so no word need be known.
A bond or a list that is pasted twice has another number of links than the quote, which blocks it.

Test: `test_given_the_true_counts_a_file_yields_the_right_key_or_blocks` in `tests/importing/test_true_counts.py`, and `test_rows_without_ports_are_asked_how_many_links_each_is` in `tests/importing/test_mappings.py`.

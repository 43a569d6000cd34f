# A row is taken for one cable where only its language or its order says otherwise

Kind: wrong answer. Status: open.

Found by the developer of the readers, and shown through `export` by their tester. These give another number of uplinks than was meant, with status 0:

| The file has | Why it stays |
| --- | --- |
| A plain list's uplinks pasted twice, if the GPUs can still fill them | It is, byte for byte, what a loop over parallel links writes, and the format promises to read that. |
| A quantity in words that the reader does not know, in a part's name or in a title that is short or has only English letters | Telling `Kaksi kaapelia` from `Leaf uplinks shown below` takes a dictionary of every language. Asking about both was tried, and refused ordinary titles. |
| A bond whose name is like no bond's, if the leaves have a row for each host | The rows already give the leaves all the uplinks that they can fill, so nothing hints at more. |
| A range of labels such as `C101-C104` on a row with no ports | One cable's label has that form too, as in `R101-R104` for its racks. No fix was tried. |
| Several rows for one pair, each with a range such as `swp10 to swp11` under a title that is not read | Asking was tried, and refused labels that name one cable's two ports. |
| Two cables under `Uplink 1` and `Uplink 2`, with no third column | Those titles also name one cable's two ends. No fix was tried. |

Fixed so far: A DOT file's edges that are pasted twice are seen by their order in its text. The usual words for small numbers in the major European languages count, and so does a title
such as `All uplinks are bonded`. Above leaves that are short of uplinks, a port's name must be a known one or like the hosts' ports, even if those rows have none.

Test: `test_a_row_that_may_be_no_single_cable_is_asked_about` in `tests/fabric/test_two_readings.py`.
What is left is in `test_a_row_that_only_its_order_or_language_counts_is_asked_about` and at the end of `tests/fabric/test_unread_ports.py`, expected to fail.

Cost: A DOT file that gives its parallel edges in two rounds must sort them, or give a `count`.

Until then, compare the number of cables in the bill with the vendor's.

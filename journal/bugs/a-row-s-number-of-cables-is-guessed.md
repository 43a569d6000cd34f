# A row is taken for one cable where only its language or its order says otherwise

Kind: wrong answer. Status: open.

Found by the developer of the readers, and shown through `export` by their tester. These give another number of uplinks than was meant, with status 0:

| The file has | Why it stays |
| --- | --- |
| A plain list's uplinks pasted twice, if the GPUs can still fill them | It is, byte for byte, what a loop over parallel links writes, and the format promises to read that. |
| A DOT file's edges without ports, pasted twice | Graphviz gives edges by their nodes, so the file's order is lost. A fix would have to read the text beside it. |
| A quantity in foreign words, in a part's name or in a title that is short or has only English letters | Telling `Alle Uplinks doppelt` from `Leaf uplinks shown below` takes a dictionary. Asking about both was tried, and refused ordinary titles. |
| A bond with an unknown name, if the hosts' rows have no switch ports or the leaves have a row for each host | Nothing shows that `Agg17` is unlike a port. Asking about every unknown name was tried, and refused `Eth17` and `Te17`. |

Test: `test_a_row_that_may_be_no_single_cable_is_asked_about` in `tests/fabric/test_two_readings.py`.

Until then, compare the number of cables in the bill with the vendor's.

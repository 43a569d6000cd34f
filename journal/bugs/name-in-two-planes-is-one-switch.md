# Spines that had one name in two planes were read as one

Kind: wrong answer. Status: fixed.

Found by the tester of the new reader of vendors' files. Rows with no ports named `sp0`, and a column `Plane` said A or B.

Cause: a name was a device, and places were not read. With ports, a port that is used twice shows it.

Fix: such a column need not say which end it describes, for it describes one at least. A switch is asked about if its rows to one peer are in several
places, if it is the end that the title names and is in several, or if a switch with no GPU is in two planes (`sheets/places.py`). Places come from columns,
notes, headings and sheets' names.

Left: spines with one name in two pods, whose leaves have names of their own, are the same file as spines that the pods share.

Test: `tests/importing/corpus/places.py`.

Cost: a list with no ports whose top tier joins its planes needs `switches` in a mapping.

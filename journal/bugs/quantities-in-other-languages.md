# A quantity in another language, or outside the cells, was ignored

Kind: wrong answer. Status: fixed.

Found during work on the readers. Rows with no ports were one cable each beside `2本`, under `Jede Zeile steht für 2 Kabel`, and with a text box that gave their number.
So were bonds such as `Agg1`, and the range `1/21/1 à 1/22/1`. Two rows that each had their sum of 2 were four cables.

Cause: A number counted only next to English words, with spaces. Text boxes and footers were not read. Bonds were known by a list of names.

Fix: Where leaves are short of uplinks, a small number before any word is asked about. Text boxes, headers and footers are remarks.
An uplink whose port is unlike the leaf's others may be a bond. A range is seen in any of a port's numbers, and a note that says `per lane` is asked about.

Test: `quantity_in_a_cell`, `quantity_in_a_title`, `quantity_outside_the_cells`, `bonds_in_place_of_cables` and others in `tests/importing/corpus/languages.py`.

Cost: An oversubscribed list with no ports may need `skip_remarks`. For a quantity in words, see [what is still open](a-row-s-number-of-cables-is-guessed.md).

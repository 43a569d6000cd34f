# Some sound files that 0.4.0 read were refused until a mapping answered a question

Kind: broken promise. Status: fixed.

Found in tests of vendors' files, and the last by the case of [lost servers](lost-servers-overcounted.md).

Cause: each has the shape of a file that would be misread: slower uplinks, a second phase, a tier of patch panels, a lost row.

| File | Fix |
| --- | --- |
| No speeds, and a remark such as `400G links (100G per lane)` | The speed of a lane beside its link's, of a cage, or in a clause on another network is no link's. |
| A column or a sheet tells parallel cables apart, as `Tray 1` or `link 1 of 2` does | Words for a cable's way are no mark. |
| Spines named `backbone1` have ports `Ethernet1`, and the leaves `swp1` | Ports that are named as a switch's show that it is no panel. |
| A column of installers, suppliers, part numbers, losses or rails | Its title is known. Words such as `removed` in it are still asked about. |
| Spines called north and south, or zeus, hera and ares | A whole tier that is cabled alike needs no numbers. |
| Leaves whose rows state different quantities | A row is missed only if the rows show it, each counted once. |
| A plain list's switch called `hub`, beside numbered ones | A word that over eight GPUs are joined to is a switch, unless it is known for something else. |
| A plain list in which one GPU lacks its second cable | It is scored as it is, and the GPU is named in the lines on how it was read. |

The last was a choice. A plain list names each GPU's every cable, and 0.4.0's manual says that it is read so. A designer writes one to learn what
a dead cable does. If the row was lost instead, the price is low by a cable, and the resilience is worse. A list that was cut short or has a moved
row is still refused: over one GPU in 16 lacks a cable, or one has too many. A vendor's file is asked about as before.

Still asked about, since each is also the file of another wiring: a column with an unknown title and a few words or small numbers, spines called
`router`, and a gap in the spines' numbers.

Tests: `tests/importing/test_ordinary_files.py`.

Cost: such a plain list is stored rewritten, to carry that line.

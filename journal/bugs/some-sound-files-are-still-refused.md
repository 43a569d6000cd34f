# Some sound files that 0.4.0 read need a mapping

Kind: broken promise. Status: fixed.

Found in tests of the readers, and with 237 sound files through `export`. 0.4.0 reads each of these with no mapping. They are now refused, so a program that gave them stops.

| The file has | What the reader suspects | The mapping that it asks for |
| --- | --- | --- |
| Spines numbered from 2 | That the first spine's rows were lost | `switches` |
| An unknown word that only one spine has, such as `6 weeks` under `Lead time` | A status | `skip_columns` |
| A title with unknown words about one spine, or a blank on its rows where the others agree | That it is withdrawn | `skip_remarks`, `skip_columns` |
| Half of the spines on each of two sheets with unknown words, such as `L2S-1` and `L2S-2` | A later set of spines | `sheets` |
| A bill with two vendors' spines in one table | That rows were lost | `skip_remarks` |
| Uplinks from ports of an unusual name, one to each spine, above hosts' rows that name no switch port | A bond | `switches` |
| A speed only in a part's name, such as `400G DR4`, with two rows to each cage and a catalogue that has half that speed | That it is [the cage's speed](cage-speed-taken-for-each-lane.md) | `skip_columns`, `gbps` |
| A foreign sentence, a name such as `Tres Cantos` or an unknown note, with rows that have no ports and leaves that are short of uplinks | A quantity | `skip_remarks`, `skip_columns` |

Cause: The rules against [further spines and foreign counts](copies-and-further-spines-were-bought.md) and against lost rows cannot tell these files from slips.
A list that has lost its first spine is, byte for byte, one that is numbered from 2. So one of them must be refused or misread, and a question costs less.

Fixed so far: sheets named for racks or left as `Sheet2`, a borrowed word such as `café`, a page's number, and one spine's own length, part number, rack or day under any title.
A later check wrote 150 sound files aimed at these rules, most of them with one spine that differs. 0.4.0 reads all, and this version 103. See also [codes and bills](codes-and-bills-were-misjudged.md).

Wrong guesses: That a code such as `P02` is never a status. Under a title such as `Phase` it is one.
That spines may count from 2 where leaves have as many links up as down. Leaves with 24 hosts and 32 uplinks look like that once the first of four spines is lost.

Fix: In [an explicit reading](../explicit-reading.md) nothing is suspected. Any sound plain list reads, as do spines that are numbered from 2, and bills and titles that name no device.
The other files above do have two readings. They are asked about once, with proposed answers that read them.

Test: `tests/importing/test_ordinary_files.py`, and `test_a_note_that_names_a_device_is_asked_about_whatever_it_says` in `tests/importing/test_mappings.py`.

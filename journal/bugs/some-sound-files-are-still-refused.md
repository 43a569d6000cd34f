# Some sound files that 0.4.0 read need a mapping

Kind: broken promise. Status: open.

Found by the testers of the readers, and by their developer with 237 sound files through `export`. 0.4.0 reads each of these with no mapping. They are now refused, so a program that gave them stops.

| The file has | What the reader suspects | The mapping that it asks for |
| --- | --- | --- |
| Spines numbered from 2, above leaves that are short of uplinks | That the first spine's rows were lost | `switches` |
| An unknown word that only one spine has, such as `6 weeks` under `Lead time` | A status | `skip_columns` |
| A title with unknown words about one spine, or a blank on its rows where the others agree | That it is withdrawn | `skip_remarks`, `skip_columns` |
| Half of the spines on each of two sheets with unknown words, such as `L2S-1` and `L2S-2` | A later set of spines | `sheets` |
| A foreign sentence or an unknown note, with rows that have no ports and leaves that are short of uplinks | A quantity | `skip_remarks`, `skip_columns` |

Cause: The rules against [further spines and foreign counts](copies-and-further-spines-were-bought.md) and against lost rows cannot tell these files from slips.
A list that has lost its first spine is, byte for byte, one that is numbered from 2. So one of them must be refused or misread, and a question costs less.

Fixed so far: sheets named for racks or left as `Sheet2`, a borrowed word such as `café`, a page's number, and one spine's own length, part number, rack or day under any title.
Spines may count from 2 where each leaf has just as many links up as down. Of the 237 files, 225 are read, where 0.4.0 read 234.

Wrong guess: That a code such as `P02` is never a status. Under a title such as `Phase` it is one.

Test: `test_a_sound_file_that_looks_like_a_slip_needs_no_mapping` in `tests/fabric/test_misjudged_files.py`. The last test there is expected to fail.

Cost: A fabric with one spine more than its leaves can fill is not asked about if that first spine's rows are lost.

Until then, add the line that the refusal gives to the file's mapping.

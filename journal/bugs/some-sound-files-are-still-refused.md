# Some sound files that 0.4.0 read need a mapping

Kind: broken promise. Status: open.

Found by the testers of the readers, and shown through the function that every command reads a file with. 0.4.0 reads each of these with no mapping. They are now refused, so a program that gave them stops.

| The file has | What the reader suspects | The mapping that it asks for |
| --- | --- | --- |
| Half of the spines on each of the sheets `R01` and `R02`, or `Sheet2` and `Sheet3` | A later set of spines | `sheets` |
| A title such as `Hall next to the café` above rows without ports | A quantity in a foreign language. With `cafe` it is read. | `skip_remarks` |
| Spines numbered from 2 | That the first spine's rows were lost | `switches` |

Cause: The rules against [further spines and foreign counts](copies-and-further-spines-were-bought.md) and against lost rows cannot tell these files from slips.
[Other sound files](sound-files-taken-for-slips.md) were spared by exceptions, which then [let slips pass](spared-questions-let-slips-pass.md). No fix was tried for these.
A list that has lost its first spine has the same rows as one that is numbered from 2.

Test: `test_a_sound_file_that_looks_like_a_slip_needs_no_mapping` in `tests/fabric/test_misjudged_files.py`, expected to fail.

Until then, add the line that the refusal gives to the file's mapping.

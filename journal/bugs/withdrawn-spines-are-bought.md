# Spines whose withdrawal is formed as a sound file is can still be bought

Kind: wrong answer. Status: fixed.

Found in tests of the readers. Each of 13 files had rows for four spines, and said or hinted that another number was meant: by sheets `Uplinks v1` and `Uplinks v2`,
a bill's second line, a word, a blank or an `X` under a title such as Owner, or a title `spine4 is on backorder`. Each was read as four spines, as it was by 0.4.0.

Cause: A cell passed if it was formed like its column's others, and a title if it was an English sentence. Any sheets that differed only in numbers were parts of one list.
A bill's lines were not added, and one with fewer spines than the rows was not compared.

Fix: What only a few spines have must be explained, as a length, a colour, a place, an installer or a part's number is. A title about a few spines may say only where they stand or what they run.
Sheets that differ in a version, a stage or a time are asked about. A bill's lines of one item add up, and fewer spines are a question too. All 13 files are now asked about.

Of 78 further misleading files, given to `export`, 0.4.0 misread 77, and this version 5. These kinds are left:

| The file has | Why it passes |
| --- | --- |
| A rare word such as `Shelved` among installers' or rooms' names, or another site's code | A spine may have its own installer or room, and only a dictionary tells a name from a status. Usual statuses are known. |
| A title that names half of the spines or more, as in `This offer covers spine1 to spine3`, with no known word for a withdrawal | Sound titles and sheets name ranges of spines in the same way. |
| Sheets such as `Uplinks 27` and `Uplinks 28` | They are formed as the parts of one list are. |
| A title of words that are harmless elsewhere, as in `spine4 is planned`, or a blank on one spine's rows where the others say `yes` | Sound files follow the work on site in the same words. |
| A bill whose item has an unknown word, as `Ethernet spine switch` has, and too few spines | It may be another network's. |
| A bill whose quantity stands before its item, in a column with no such title | The number may be that of the line. |

Wrong guesses: That any line that ends in `spine`, or any smaller number of spines, counts the fabric's. That refused bills with a spine's parts, and titles such as `Any 2 spines can be drained`.

Those lists of words were then replaced by [an explicit reading](../explicit-reading.md). A second table, a value that sets some rows apart and a note that names a device are
asked about, whatever they say. What is left, such as a bill with fewer spines, differs from the quote's counts.

Test: `test_given_the_true_counts_a_file_yields_the_right_key_or_blocks` in `tests/importing/test_true_counts.py`.

# Spines that are withdrawn or offered twice can still be bought

Kind: wrong answer. Status: open.

Found by the testers of the readers, and shown through the function that every command reads a file with. Each of these files has rows for four spines, and says or hints that another number is meant.
It is read as four spines with no question, as it was by 0.4.0.

| The file has | Why it passes |
| --- | --- |
| Two spines on each of the sheets `Uplinks v1` and `Uplinks v2`, or `2027` and `2028` | Sheets with such names are taken for parts of one list. |
| A bill with four spines on one line and two on another | One line with the right number is believed, and lines are not added. |
| `Deferred`, `Tentative` or `Storniert` on one spine's rows, under Owner, Vendor or Colour | A word that is formed like the column's other cells is taken for one of them. `Cancelled` and `Dropped` are asked about. |
| Such a word under Length, if the other lengths are words | The same. Among lengths such as `30 m` it is asked about. |
| An `X` on one spine's rows under Label | A lone letter is no mark there. On all of a spine's rows it is asked about under Notes, Status or no title. |
| A title `spine4 is on backorder` | It passes as English that says where a spine stands. |
| A blank, or another number, on one spine's rows | Neither counts as a mark. |

The same test has two files that may mean more than their rows: one whose only spine has no number and no ports, and one whose title gives the uplinks in German prose.

Cause: The reader knows a status by lists of words and by its form. Exceptions that [spare sound files a question](sound-files-taken-for-slips.md) let some of these through.
They were [narrowed once](spared-questions-let-slips-pass.md). No fix was tried for what is left, and stricter rules may [refuse more sound files](some-sound-files-are-still-refused.md).

Test: `test_spines_that_may_be_withdrawn_or_offered_twice_are_asked_about` in `tests/fabric/test_misjudged_files.py`, expected to fail.

Until then, compare the number of switches in the bill with the vendor's.

# Reading a file on evidence

This design has been replaced by [an explicit reading](explicit-reading.md).

**Problem.** Over forty ordinary sheets, workbooks and DOT files gave another wiring than the one meant, with status 0.
The reader took four columns, dropped what its lists of words objected to, and made a switch of every other name.

**The rule is turned around.** Lists of words remain, but a word that is known only spares a question.

| Step | Where, in `fabric/` | Asks |
| --- | --- | --- |
| Every row is in a table, or loose | `sheets/tables.py`, `columns.py`, `graphs.py` | DOT's attributes are columns too |
| Rows are left out for a reason | `sheets/leaving_out.py` | Does what is left out look like the fabric after all? |
| A cell names one thing | `sheets/cells.py`, `ports.py` | Is it a range, a bond, a date, a second row? |
| The rest is accounted for | `sheets/other_rows.py`, `other_columns.py` | Does it name known devices, count, or set some rows apart? |
| What is stated comes first | `sheets/stated_speeds.py`, `stated_ranks.py` | Does an inference contradict any cell? |
| So are words and styles beside the rows | `sheets/remarks.py`, `looks.py` | Do they count, give a speed, or strike a row out? |
| A name is one device | `sheets/places.py` | Is a switch with no ports in two planes, pods or racks? |
| The result is a wiring | `cable_evidence.py`, `sheets/links.py` | Is each switch named and cabled like its peers? |

**Stored lists.** The new checks run where a file comes in, and `cable_list.py`, which reads stored text, keeps 0.4.0's
rules. So no stored list needs a version. A new plain list is read both ways, and is rewritten only if the two differ.
Putting the checks in `cable_list.py` would have made results that 0.4.0 saved impossible to export.

## Wrong guesses

- That passing the known cases meant the kinds were covered. A first version passed nearly all of them, and misread about half of
  some 110 other spellings. Most were then caught by rules about structure, with no words: a mark that is on all rows of a few
  switches, two numbers that rise in step, a name that holds another's, and leaves that are left with no uplinks.
- That a usual number of uplinks is a pattern. It refused random graphs and a dragonfly with an odd port left. A row is
  missed only where like switches share their neighbours.
- That the new parser of speeds took all that the old one did. It refused `+400` in stored lists.

## What it costs

- Sound files get more questions: a column with an unknown title and a few words, a rack elevation, an as-built
  list with missing cables. One line of a mapping settles each.
- A list that 0.4.0 accepted may be asked about when it is sent again.
- At 16,384 GPUs a CSV file takes 2.7 s in place of 1.8, a workbook 4.3 in place of 2.5, and a plain list 4.3 s before it is built.

## What it cannot see

Pictures, what the formula of a conditional format comes to, a quantity under a title such as `Length` or spelt out in a footnote in another
language than English, and any loss that leaves a regular wiring. No real vendor's workbook has been tried.

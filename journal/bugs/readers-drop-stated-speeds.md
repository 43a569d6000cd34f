# Files that say 200G are scored at 400G, unasked

Kind: wrong answer. Status: fixed.

Found in tests of files. With a catalogue that builds only 400G, five files that said 200G got 400G links, no question, and checked counts:
NetBox's interfaces, a lab's comments and its keys merged by `<<`, DOT's nodes, and a GraphML default with no `for`. So a 2:1 fabric passed for non-blocking.

Cause: Missing speeds are asked about if the file mentions another, but each format's reader threw away what it did not use before that was looked for.
Looking for the same mistake found more: a graph's name, GraphML's comments and drawn labels, a dump's rate of `2x???`, a port called `TwoHundredGigE0/1`,
and anything after a note's 200th character. Beside a column of speeds, a note such as "Uplinks now run at 200G" was not looked at.

Fix: Every reader hands on what it does not consume, as notes, attributes or columns of bookkeeping. All are listed as not read, and `importing/mentions.py`
searches all of them, whole. Beside stated speeds, a note is asked about if it has a lower speed that no link has. `<<` and GraphML's defaults are read as their
formats define. A port that spells a number of gigabits is asked about whatever the number, so no list of numbers' names is needed.

Treating attributes as notes would have been less code. But a node's label names its device, so every ordinary graph would have raised a question.

Tests: `tests/importing/test_unread_text.py`. Each of its files is also tried with 400G, and must then raise no question.

Cost: such files now need an answer, and more is listed as not read.

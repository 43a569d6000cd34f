# A plain list's `spine[01-04]` or `unused` became one switch

Kind: wrong answer. Status: fixed.

Found by importing lists as people write them. With no counts, `leaf1,spine[01-04],400` gave one spine in place of four, and `leaf1,unused,400` a switch that joined the leaves.
Either was priced and scored. The only sign was a remark among the notes.

Cause: A vendor's file was asked about every odd switch, but a plain list about none, since it was taken for a program's output.

Fix: A plain list is asked about a name that takes links from two or more switches and has none like it in its tier, and about a name that is written as a range.
Both go by form, and no word is looked up. The quote's counts answer the question, since a name for four switches or for none changes them.

| Weighed | Why not |
| --- | --- |
| Asking only about a name that is alone in its tier | `unused` beside real spines is in their tier, and each pod may have its own `p1-sp{1..4}`. |
| Asking about every odd switch, as for a vendor's file | A searched wiring may have uneven switches, so users' own programs would be asked about most lists. |
| Expanding the range | A row may mean one link to each of the four, or one to any. |
| Sparing every list that has ports | `spine[01-04]` with ports 1 to 8 is as doubtful as without. |

Two kinds of file are not asked: our own exports, known by their columns and by having every port, and lists with the lines of an earlier reading, which is how an answer lasts when a saved design is sent again.
These also lose the remark on a tier with very few links, which had called all 24 spines of an exported pick unlike their peers.

Cost: A true single spine needs counts or one answer.

Test: `tests/importing/test_lone_names.py`.

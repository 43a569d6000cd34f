# A lost first spine and optional spines were read, and plain bills were refused

Kind: wrong answer. Status: fixed.

Found in tests of the readers' fixes, with 211 new files through `export`. The changes for [withdrawn spines](withdrawn-spines-are-bought.md) and [sound files](some-sound-files-are-still-refused.md) made the reader take 11 doubtful files that it had asked about.
One had lost its first spine's rows. The others marked spines with a code, such as `OPT-01` under `Scope`, or put them on a sheet `Uplinks OPT-01`.
It also refused sound files: a bill with a column of roles, a storage section or a spine's variant, a table of heights, and a spine whose cables cost `EUR 1300` where the others' cost `EUR 1200`.

Cause: Any code passed for a rack's or a part's, and leaves with as many links up as down were thought to lack no spine. Any line with `spine` and a number was a line of this fabric's bill.
A word on one spine's rows was a mark even if the other rows had it too.

Fix: Spines that count from 2 are always asked about. A code passes only under a title for places or parts, and in a sheet's name only if it is formed as a rack's is.
A bill's line counts spines only if they are its item, and no heading gives it to another network. A word sets a spine apart only if no other rows have it.

Test: `tests/importing/corpus/spines.py`.

Cost: A sound file whose spines count from 2 needs a mapping, and so does one where a spine alone has another code under an unknown title.

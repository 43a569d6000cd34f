# DOT's invisible edges are bought, and an edge's count is ignored

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. Edges with `style=invis` were priced, and `count=2` was one cable.

The cause: only an edge's ports and speed were read.

The fix: attributes are columns, and get the same accounting. Invisible edges without ports are left out.

The test is the case "invisible edges" in `tests/importing/corpus/odd_files.py`, and "counted edges". [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.

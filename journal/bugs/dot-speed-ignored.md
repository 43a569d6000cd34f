# An edge's speed in DOT is ignored

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. Uplinks with `speed=200` beside edges with `gbps` got the graph's 400G.

The cause: one attribute's name was chosen for the whole file.

The fix: every attribute that names a speed is read, and a subgraph with a speed of its own is refused.

The test is the files in `tests/importing/corpus/odd_files.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.

# A small DOT file exhausts a node's memory

Kind: crash. Status: fixed.

Found in tests of clients. `{a0 ... a4999} -- {b0 ... b4999}` is 25 million edges in 58 kB.

The cause: Graphviz built the graph before any link was counted.

The fix: an upper bound on the edges is counted from the text first. A first pattern for strings was quadratic on
unclosed quotes, and has a case too.

The test is the case "too many edges" in `tests/importing/corpus/odd_files.py`.

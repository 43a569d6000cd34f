# A vendor's list was exported with one splitter's plug in two cages

Kind: a wrong answer. Status: fixed.

Found by a model that tested the importers and exports. A vendor gave each rail its own block of a leaf's cages, with lanes such as `swp1s0`. All 32 splitters of the export had their one plug in two cages. Another list left each cage's second lane free, and had cables in 128 cages for a bill of 96 modules. Neither had a note.

Cause: the order chooses which links share a cage, and the list's names were then dealt out by each link's far end. The only check was that a named cage holds one medium.

Fix: a switch keeps its names only if the order can be cabled in them. They must take no more cages than it has modules, no plug may lie in two cages, and a cage may have one module and no more plugs than that has connectors. Otherwise the switch gets our numbering, and a note says why.

Asking that the named cages equal the order's would be simpler. It was not chosen, since twin-port modules with two connectors take any pair of links, and such lists would lose their names for nothing.

Test: the last of `tests/report/test_exported_parts.py`, of which six cases fail without the fix.

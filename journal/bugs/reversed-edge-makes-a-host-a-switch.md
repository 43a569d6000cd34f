# An exported edge that is written from its other end makes a host a switch

Kind: wrong answer. Status: fixed.

Found in tests of clients. With one line of an exported DOT file turned round, the host was bought as a third switch, with no question.

Cause: The rank on an edge was always given to its first end.

Fix: It goes to the end that has all the cables of some GPUs of one server, and no others. If both or neither do, it goes to the one that is more often first.

Test: `test_a_graph_reads_alike_from_either_end_of_its_edges` in `tests/importing/test_own_lists.py`. Cost: one more pass over an export's rows.

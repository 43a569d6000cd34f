# GraphML's XML attributes were dropped

Kind: wrong answer. Status: fixed.

Found in tests of the fixes to files. Edges with `label="200G"` were read at 400G, and the label was neither listed nor asked about.

Cause: The reader kept only `data` and `desc` elements.

Fix: It also keeps the graph's name and every XML attribute that is not the format's own.

Tests: `tests/importing/test_unread_text.py`. No cost but the question.

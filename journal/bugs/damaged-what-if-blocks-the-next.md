# A damaged note of a what-if failed every later one

Kind: a wrong refusal. Status: fixed.

A model that tested 0.9.0 left it as a lead. With the record corrupted on a lone node, `whatif` got 500.

Cause: Saving an answer first read the last one.

Fix: A damaged note counts as none, since it can be worked out again. A damaged record of names still gives an error that says so: nothing can stand in for it, and a pick without it might recommend an unchecked list.

Test: The last of `tests/service/core/test_picks_while_archiving.py`.

Cost: None.

# A summary that 0.3.0 leaked stays until its campaign is deleted

Kind: broken promise. Status: open.

It costs only space.

Found by the project's own journal. Summaries share their keys with cable lists and seeds, and no record names a leaked one. A
sweep would have to tell them apart by content and delete on that evidence, so none was tried.

Test: `tests/service/core/test_full_store.py`, expected to fail.

# `import` advised `FILE@OFFER`, and then refused it

Kind: a broken promise. Status: fixed.

Found by a model that followed the tutorial with two offers. The message is shared with `score`, which takes that form. `import` took its argument as a plain path, and its `--offer` was in no message or page.

Fix: it splits the argument as the other commands do, and refuses one that names another offer than `--offer`.

Test: `test_the_advice_to_name_an_offer_works`, in `tests/cli/test_import.py`.

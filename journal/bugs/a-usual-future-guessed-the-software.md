# The future with wider expert groups assumed that all their traffic is hidden

Kind: a wrong answer. Status: fixed.

A model acting as a tester of 0.8.0 found it. A job with `ep: 8` need not state its software. The usual future made it `ep: 16`, and ran it with DeepEP and full overlap. Its step was 0.660 s, where stock software takes 1.022.

Cause: the stored campaign had both fields filled in with the defaults for a single server, and nothing knew that the user had not stated them.

Fix: the usual futures start from [what was stated](a-future-kept-todays-defaults.md). Where experts first leave their servers, an unstated `dispatcher` is `alltoall` and an unstated `ep_overlap` is 0. The answer says so.

Test: `test_the_usual_futures_change_every_layout_and_assume_stock_software` in `tests/campaign/test_stated.py`.

Cost: none.

# "You can order this" stands beside a verdict that is not `settled`

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. It was said of an exhausted search that was `too_short`, and of a noisy one that was `moving`.

Cause: The sentence had a rule of its own for a settled search, with two exceptions that the verdict lacked.

Fix: The sentence now needs the verdict `settled`, with no exception.

- An exhausted search is `settled`, however few its wirings. [That was once rejected](exhausted-campaign-said-to-be-moving.md), to keep a promise of 10,000 evaluations. But `too_short` tells a script to search longer, which adds nothing, and the only other way to agree was to forbid every order from a small space.
- A noisy search stays `moving`, since its front may lack more than the aims allow. The sentence says to compare another seed's pick first.

Tests: `test_no_order_is_advised_beside_a_verdict_that_is_not_settled` in `tests/cli/test_advice.py`, and `test_an_exhausted_search_has_settled_however_short` in `tests/search/test_stalled.py`.

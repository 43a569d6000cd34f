# A repeated what-if ignored what had come since

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. After an extension, a regret of 14.5% showed as 11.4%. A wiring that a user had scored since was never tried in the future. If it became the pick, it "would not do" in any future, as its counts were not known there.

Cause: A future was found by the digest of its input alone.

Fix: The digest begins with the campaign's state, and today's finalists are screened in every future. See [the life of futures](../life-of-futures.md).

Test: `test_asking_again_gives_what_a_first_request_would` in `tests/service/web/test_families.py`, and `regrets` in `validation/history`.

Cost: After an extension or a proposal, each future is searched again.
